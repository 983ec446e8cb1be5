//! The work on accounts that reads the disk or grows with their number, and so runs without the node's lock.
//!
//! Invariant: a job holds only shared, immutable parts of a state, so it may finish at any later time.

use std::collections::VecDeque;
use std::sync::Arc;

use zinc_flux_blob::BlobError;
use zinc_flux_ledger::{
    AccountLookup, AccountState, AccountTable, AccountTrace, LazyReport, PackedAccounts, RegionId,
};
use zinc_flux_storage::BlobStore;

use super::background_job::JobClass;
use super::segment_jobs::SegmentJob;
use super::state_repair::DamageScan;
use crate::context::Context;
use crate::message::{
    ControlError, ReadResult, RegionResponse, RequestError, Response, get_group_id,
};
use crate::request::ReplyTo;

/// The states that one job reads in turn. Further ones go to other jobs, which may run in parallel.
const MAX_JOB_STATE_COUNT: usize = 16;
/// One job recounts this many cuts, so that a node with many regions does not lock for each.
const MAX_JOB_REPORT_COUNT: usize = 16;

/// A response whose accounts may be on disk.
pub(super) struct PendingResponse {
    pub response: RegionResponse,
    /// By index in a batch, the reads of an entry whose result is still the whole account.
    pub entry_keys: Vec<(usize, String)>,
}

impl PendingResponse {
    fn list_unloaded_states(&self) -> Vec<AccountState> {
        let accounts = match &self.response {
            RegionResponse::Account(
                AccountLookup::Present(account) | AccountLookup::InTransit { account, .. },
            )
            | RegionResponse::Trace(
                AccountTrace::Present(account)
                | AccountTrace::Departed {
                    parcel: Some((_, account)),
                    ..
                },
            ) => vec![account],
            RegionResponse::Reads(results) => {
                Vec::from_iter(results.iter().filter_map(|result| match result {
                    ReadResult::Account(account) => Some(account),
                    _ => None,
                }))
            }
            _ => Vec::new(),
        };
        let states = accounts.into_iter().map(|account| &account.state);
        states.filter(|state| !state.is_loaded()).cloned().collect()
    }

    /// Sends the response, whose states must be loaded.
    pub fn send(mut self, context: &mut Context, reply_to: ReplyTo) {
        if let RegionResponse::Reads(results) = &mut self.response {
            for (index, key) in self.entry_keys {
                if let ReadResult::Account(account) = &results[index] {
                    results[index] = ReadResult::State(account.state.get(&key).cloned());
                }
            }
        }
        context.respond(reply_to, Ok(Response::Region(self.response)));
    }
}

/// What waits for the states of a [`Load`].
pub(super) enum LoadUse {
    /// The requests and ticks of the region's leader.
    Leader,
    /// This response, which contains them.
    Response(ReplyTo, Box<PendingResponse>),
}

pub(super) struct Load {
    pub region: RegionId,
    pub load_use: LoadUse,
    states: Vec<AccountState>,
    pub result: Result<(), BlobError>,
}

/// The request that a report answers, with the IDs of the region's borders.
type CutReader = (ReplyTo, Vec<(RegionId, u64)>);

pub(super) struct PackedRegion {
    pub region: RegionId,
    /// `None` once the job has run.
    table: Option<AccountTable>,
    /// `None` until the job has run, or if it could not write the blobs.
    pub result: Option<Result<Arc<PackedAccounts>, BlobError>>,
}

pub(super) enum AccountJob {
    Load(Vec<Load>),
    /// Recounting a cut also releases its pages, which later writes would otherwise copy.
    Recount(Vec<(LazyReport, Option<CutReader>)>),
    /// A remote host has no store, and its tables pack no state.
    Pack(Vec<PackedRegion>, Option<BlobStore>),
    Drop(Vec<Box<dyn Send>>),
    Segments(SegmentJob),
    ScanDamage(Box<DamageScan>),
}

impl AccountJob {
    pub fn for_packing(
        tables: Vec<(RegionId, AccountTable)>,
        store: impl Into<Option<BlobStore>>,
    ) -> Self {
        let regions = tables.into_iter().map(|(region, table)| PackedRegion {
            region,
            table: Some(table),
            result: None,
        });
        Self::Pack(regions.collect(), store.into())
    }

    pub fn get_class(&self) -> JobClass {
        match self {
            Self::Load(_) => JobClass::Load,
            Self::Recount(_) | Self::Drop(_) => JobClass::State,
            Self::Pack(..) | Self::ScanDamage(_) => JobClass::Bulk,
            Self::Segments(job) => job.get_class(),
        }
    }

    /// Does the work, unless it is done.
    pub fn run(&mut self) {
        match self {
            Self::Load(loads) => {
                AccountState::prefetch_states(loads.iter().flat_map(|load| &load.states));
                for load in loads {
                    for state in load.states.drain(..) {
                        load.result = load.result.clone().and(state.load().map(drop));
                    }
                }
            }
            Self::Recount(cuts) => cuts.iter().for_each(|(report, _)| _ = &**report),
            Self::Pack(regions, store) => pack_regions(regions, store.take()),
            Self::Drop(values) => values.clear(),
            Self::Segments(job) => job.run(),
            Self::ScanDamage(scan) => scan.run(),
        }
    }
}

fn pack_regions(regions: &mut [PackedRegion], store: Option<BlobStore>) {
    let mut blobs = Vec::new();
    for region in &mut *regions {
        let Some(result) = region.table.take().map(|table| table.pack(true)) else {
            continue;
        };
        let state_blobs = result.iter().flat_map(PackedAccounts::list_state_blobs);
        blobs.extend((state_blobs.filter(|blob| blob.get_resident().is_some())).cloned());
        region.result = Some(result.map(Arc::new));
    }
    if let Some(Err(error)) = store.map(|store| store.write_blobs(&blobs)) {
        tracing::warn!(%error, "idle accounts were not written, and stay in memory");
        regions.iter_mut().for_each(|region| region.result = None);
    }
}

/// Makes this node's replica of `region` hand over its leadership, and fetch its state again.
pub(super) fn report_damaged_state(context: &mut Context, region: RegionId, error: &BlobError) {
    tracing::error!(region = region.0, %error, "the state of an account is unreadable");
    context.replication.report_damage(get_group_id(region));
}

/// Returns the result of a request that needs an unreadable blob, if no other replica could answer a retry.
pub(super) fn find_damage_error(
    context: &Context,
    region: RegionId,
    error: &BlobError,
) -> Option<RequestError> {
    context.config.seed_peers.is_empty().then(|| {
        ControlError::Conflict(format!(
            "region {region} is damaged, and has no other replica ({error}); restore a backup, or run `zinc-flux salvage`"
        ))
        .into()
    })
}

pub(super) fn send_cut(context: &mut Context, report: &LazyReport, reader: CutReader) {
    let response = RegionResponse::Cut(Box::new((**report).clone()), reader.1);
    context.respond(reader.0, Ok(Response::Region(response)));
}

/// Sends `report` once its accounts are recounted.
pub(super) fn respond_with_cut(context: &mut Context, report: LazyReport, reader: CutReader) {
    match report.is_ready() {
        true => send_cut(context, &report, reader),
        // The audit waits for these, and not for those of followers.
        false => (context.account_jobs.cuts).push_front((report, Some(reader))),
    }
}

/// Sends `response` of `region` once the states of its accounts are loaded.
pub(super) fn respond_with_accounts(
    context: &mut Context,
    region: RegionId,
    reply_to: ReplyTo,
    response: PendingResponse,
) {
    let states = response.list_unloaded_states();
    if states.is_empty() {
        return response.send(context, reply_to);
    }
    let load_use = LoadUse::Response(reply_to, response.into());
    context.account_jobs.push_load(region, load_use, states);
}

/// The work that the driver has not taken. Requests are limited, and so are their loads and cuts.
#[derive(Default)]
pub(crate) struct AccountJobs {
    loads: VecDeque<Load>,
    cuts: VecDeque<(LazyReport, Option<CutReader>)>,
    garbage: Vec<Box<dyn Send>>,
    /// The states that jobs have been asked to read.
    pub loaded_state_count: u64,
}

impl AccountJobs {
    fn push_load(&mut self, region: RegionId, load_use: LoadUse, states: Vec<AccountState>) {
        self.loaded_state_count += states.len() as u64;
        self.loads.push_back(Load {
            region,
            load_use,
            states,
            result: Ok(()),
        });
    }

    /// Loads `states`, and advances the leader of `region` whenever some of them are done.
    pub(super) fn load_states(&mut self, region: RegionId, states: &[AccountState]) {
        for states in states.chunks(MAX_JOB_STATE_COUNT) {
            self.push_load(region, LoadUse::Leader, states.to_vec());
        }
    }

    pub(super) fn recount_cut(&mut self, report: &LazyReport) {
        if !report.is_ready() {
            self.cuts.push_back((report.clone(), None));
        }
    }

    /// Frees `value` in a job.
    pub(crate) fn drop_value(&mut self, value: impl Send + 'static) {
        self.garbage.push(Box::new(value));
    }

    pub(super) fn poll_job(&mut self) -> Option<AccountJob> {
        if !self.loads.is_empty() {
            let mut state_count = 0;
            let loads = std::iter::from_fn(|| {
                let load = self
                    .loads
                    .pop_front_if(|_| state_count < MAX_JOB_STATE_COUNT)?;
                state_count += load.states.len();
                Some(load)
            });
            return Some(AccountJob::Load(loads.collect()));
        }
        if !self.garbage.is_empty() {
            return Some(AccountJob::Drop(std::mem::take(&mut self.garbage)));
        }
        let count = self.cuts.len().min(MAX_JOB_REPORT_COUNT);
        (count > 0).then(|| AccountJob::Recount(self.cuts.drain(..count).collect()))
    }
}
