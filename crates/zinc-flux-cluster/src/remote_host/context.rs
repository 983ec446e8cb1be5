//! The services that the regions of a remote host share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use zinc_flux_ledger::world::RegionSet;
use zinc_flux_ledger::{RegionId, RegionState};
use zinc_flux_replication::{LogId, NodeId};

use super::HostConfig;
use super::sessions::StorageSessions;
use super::state_reads::{ReaderRoute, StateReader};
use crate::admission::{CreditTable, SliceScheduler};
use crate::command_traffic::CommandTraffic;
use crate::config::{CoreConfig, Now};
use crate::event::{HostEvent, HostEventKind};
use crate::message::host::Hello;
use crate::message::view_pages::ViewUpdate;
use crate::message::{ClusterView, HostDescriptor, HostId, RequestId};
use crate::metrics::CoreMetrics;
use crate::region::{AccountCache, AccountJobs, WriterResources};

pub(super) struct HostContext {
    pub config: CoreConfig,
    pub now: Now,
    pub random: fastrand::Rng,
    pub sessions: StorageSessions,
    /// What the host says about itself. Its `world_id` is the configured one, or else that of the first `Welcome`.
    pub hello: Hello,
    pub state_reader: Arc<dyn StateReader>,
    pub view: Arc<ClusterView>,
    /// The regions of `view` that have not been removed.
    pub world_regions: Arc<RegionSet>,
    pub slices: SliceScheduler,
    pub command_traffic: CommandTraffic,
    pub account_jobs: AccountJobs,
    pub metrics: CoreMetrics,
    pub events: VecDeque<HostEvent>,
    /// The unanswered requests of writers, each with its region and the node that it was sent to.
    pub writer_requests: BTreeMap<RequestId, (RegionId, NodeId)>,
    queue_credits: CreditTable,
    pub account_cache: AccountCache,
    last_request_id: u64,
}

impl HostContext {
    pub fn new(host_config: HostConfig, now: Now) -> Self {
        let config = host_config.core;
        let mut sessions = StorageSessions::default();
        for (&node, address) in &config.seed_peers {
            sessions.set_address(node, address);
        }
        let mut random = fastrand::Rng::with_seed(config.seed);
        Self {
            now,
            last_request_id: random.u64(..1 << 62),
            hello: Hello {
                max_format_version: RegionState::MAX_FORMAT_VERSION,
                world_id: Some(config.world_id).filter(|id| id.0 != 0),
                token: host_config.token,
                descriptor: HostDescriptor {
                    id: HostId(random.u64(..)),
                    name: host_config.name,
                    build: host_config.build_label,
                    zone: host_config.zone,
                    core_count: host_config.core_count.into(),
                },
                view_version: LogId::default(),
                is_reader: false,
            },
            state_reader: host_config.state_reader,
            random,
            sessions,
            view: Arc::default(),
            world_regions: Arc::default(),
            slices: SliceScheduler::new(&config.admission),
            command_traffic: CommandTraffic::default(),
            account_jobs: AccountJobs::default(),
            metrics: CoreMetrics::default(),
            events: VecDeque::new(),
            writer_requests: BTreeMap::new(),
            queue_credits: CreditTable::for_leaders(&config.admission),
            account_cache: AccountCache::default(),
            config,
        }
    }

    /// Threads read the clock before they lock the host, so `now.monotonic` may be slightly old.
    pub fn set_time(&mut self, now: Now) {
        self.now = Now {
            monotonic: self.now.monotonic.max(now.monotonic),
            unix: now.unix,
        };
    }

    /// Returns how to read the states of a region whose leader is on `node`.
    pub fn build_reader_route(&self, node: NodeId) -> ReaderRoute {
        ReaderRoute {
            hello: Hello {
                is_reader: true,
                ..self.hello.clone()
            },
            nodes: self.sessions.list_addresses(node),
        }
    }

    pub fn allocate_request_id(&mut self) -> RequestId {
        self.last_request_id += 1;
        RequestId(self.last_request_id)
    }

    pub fn emit_event(&mut self, region: RegionId, kind: HostEventKind) {
        let time = self.now.monotonic;
        self.events.push_back(HostEvent { time, region, kind });
    }

    /// Applies `update` if it advances the view, which another session may have done. Returns whether it did.
    pub fn update_view(&mut self, update: &ViewUpdate) -> Result<bool, postcard::Error> {
        if !update.continues_version(self.view.version) {
            return Ok(false);
        }
        let mut view = ClusterView::clone(&self.view);
        (update.pages.iter()).try_for_each(|page| view.apply_page(page))?;
        if !view
            .iter_regions()
            .map(|(id, _)| id)
            .eq(self.view.iter_regions().map(|(id, _)| id))
        {
            self.world_regions = Arc::new(view.iter_regions().map(|(id, _)| id).collect());
        }
        self.view = Arc::new(view);
        Ok(true)
    }

    pub fn get_writer_resources(&mut self) -> WriterResources<'_> {
        WriterResources {
            config: &self.config,
            now: self.now.monotonic,
            slices: &mut self.slices,
            queue_credits: &mut self.queue_credits,
            command_traffic: &mut self.command_traffic,
            account_cache: &mut self.account_cache,
            account_jobs: &mut self.account_jobs,
            metrics: &mut self.metrics,
        }
    }
}
