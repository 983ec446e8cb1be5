//! Starts and finishes the [account jobs](crate::region::account_jobs) of a node, and reads its accounts' history.

use zinc_flux_blob::BlobError;
use zinc_flux_ledger::RegionId;

use super::RegionHost;
use crate::context::Context;
use crate::message::{Removals, get_group_id};
use crate::region::account_jobs::{
    AccountJob, LoadUse, find_damage_error, report_damaged_state, send_cut,
};
use crate::region::history_scan::HistoryScan;
use crate::region::segment_jobs::poll_segment_job;

impl RegionHost {
    /// Visits the next slice of the regions that the node leads.
    pub fn advance_history_scan(
        &self,
        context: &mut Context,
        removals: &Removals,
        scan: &mut HistoryScan,
    ) {
        let list_leaders = || self.replicas.list_leaders();
        scan.advance(context, removals, list_leaders, |region| {
            self.get_state(region)
        });
    }

    /// Does the work of every job in place. Returns whether there was any.
    pub fn run_account_jobs(&mut self, context: &mut Context) -> bool {
        let mut has_progress = false;
        while let Some(job) = self.poll_account_job(context) {
            self.finish_account_job(context, job);
            has_progress = true;
        }
        has_progress
    }

    pub(super) fn poll_account_job(&mut self, context: &mut Context) -> Option<AccountJob> {
        if let Some(job) = context.account_jobs.poll_job() {
            return Some(job);
        }
        if let Some(job) = poll_segment_job(context) {
            return Some(AccountJob::Segments(job));
        }
        let replicas = &self.replicas;
        (self.shared.retention_budget).advance(
            context,
            || replicas.list_unordered_regions(),
            |region| Some(&replicas.get(region)?.state),
        );
        if let Some(region) = self.state_repair.poll_region(context)
            && let Some(replica) = self.replicas.get_mut(region)
            && let Some(scan) = (self.state_repair).begin_round(context, &mut replica.state)
        {
            return Some(AccountJob::ScanDamage(scan.into()));
        }
        let regions = (context.account_cache).begin_job(&context.config, context.now.monotonic);
        if regions.is_empty() {
            return None;
        }
        let tables = regions.into_iter().filter_map(|region| {
            let state = &mut self.replicas.get_mut(region)?.state;
            Some((region, state.get_account_pager().begin_packing()))
        });
        let store = context.replication.get_blob_store().clone();
        Some(AccountJob::for_packing(tables.collect(), store))
    }

    pub(super) fn finish_account_job(&mut self, context: &mut Context, mut job: AccountJob) {
        job.run();
        match job {
            AccountJob::Load(loads) => {
                for load in loads {
                    let region = load.region;
                    match (load.load_use, &load.result) {
                        (LoadUse::Leader, _) => _ = self.replicas.mark_dirty(region),
                        (LoadUse::Response(reply_to, response), Ok(())) => {
                            response.send(context, reply_to);
                        }
                        (LoadUse::Response(reply_to, _), Err(error)) => {
                            match find_damage_error(context, region, error) {
                                Some(error) => context.respond(reply_to, Err(error)),
                                None => context.redirect_origin(reply_to, get_group_id(region)),
                            }
                        }
                    }
                    if let Err(error) = load.result {
                        self.report_unreadable_state(context, region, &error);
                    }
                }
            }
            AccountJob::Recount(cuts) => {
                for (report, reader) in cuts {
                    (reader.into_iter()).for_each(|reader| send_cut(context, &report, reader));
                }
            }
            AccountJob::Pack(regions, _) => {
                let evicts_accounts = context.account_cache.needs_eviction(&context.config);
                let mut has_failed = false;
                for packed in regions {
                    let is_current = context.account_cache.accept_result(packed.region);
                    has_failed |= !matches!(packed.result, Some(Ok(_)));
                    match (packed.result, self.replicas.mark_dirty(packed.region)) {
                        (Some(Ok(accounts)), Some(replica)) if is_current => {
                            replica.adopt_packed_accounts(context, accounts, evicts_accounts);
                        }
                        (Some(Err(error)), _) if is_current => {
                            self.report_unreadable_state(context, packed.region, &error);
                        }
                        _ => {}
                    }
                }
                (context.account_cache).end_job(context.now.monotonic, has_failed);
            }
            AccountJob::Drop(_) => {}
            AccountJob::ScanDamage(scan) => {
                let state =
                    (self.replicas.mark_dirty(scan.region)).map(|replica| &mut *replica.state);
                self.state_repair.finish_scan(context, *scan, state);
            }
            AccountJob::Segments(job) => job.finish(context),
        }
    }

    /// Makes the replica of `region` fetch its state again, and the requests that wait for it retry.
    fn report_unreadable_state(
        &mut self,
        context: &mut Context,
        region: RegionId,
        error: &BlobError,
    ) {
        let group = get_group_id(region);
        if let Some(writer) =
            (self.mark_leader_dirty(region)).and_then(|leadership| leadership.writer.as_mut())
        {
            let gate = &mut writer.writes.state_gate;
            match find_damage_error(context, region, error) {
                // Only the commands that need the unreadable state then fail.
                Some(_) => gate.release_requests(),
                None => (gate.take_origins())
                    .for_each(|reply_to| context.redirect_origin(reply_to, group)),
            }
        }
        report_damaged_state(context, region, error);
    }
}
