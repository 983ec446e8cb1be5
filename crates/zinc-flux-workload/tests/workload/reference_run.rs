//! Records a history on the ledger alone, with a fixed latency and an optional failover.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use zinc_flux_ledger::audit::ExportLine;
use zinc_flux_ledger::{
    AccountId, CommandError, LedgerConfig, LinkExchange, OpenTick, RegionId, RegionLeader,
    RegionState,
};
use zinc_flux_workload::history::{
    CutObservation, FaultObservation, RegionEvent, RegionObservation, ReplyOutcome, to_microseconds,
};
use zinc_flux_workload::{
    DueTick, FrameLoop, Observation, Plan, PlayerOptions, Players, Report, ReportBuilder,
    TickGenerator,
};

use crate::build_plan;

pub const CENTER: RegionId = RegionId(5);
pub const BORDER_LATENCY: Duration = Duration::from_millis(4);
pub const PLAYER_OPTIONS: PlayerOptions = PlayerOptions {
    shard_index: 0,
    shard_count: 1,
    unix_origin: Duration::ZERO,
    retries_on_timeout: true,
};
/// In a failover, the tick of `CENTER` in the first of these frames is lost and the others are skipped.
const OUTAGE_FRAMES: std::ops::Range<u64> = 40..46;

#[derive(Clone, Copy, PartialEq)]
pub enum Scenario {
    FaultFree,
    Failover,
    /// A failover in which the lost tick's frames were transmitted.
    SendBeforeCommit,
}

struct Region {
    state: RegionState,
    leader: Option<Box<RegionLeader>>,
    exchange: LinkExchange,
    term: u64,
    log_index: u64,
}

impl Region {
    fn new(state: RegionState, term: u64, log_index: u64) -> Self {
        let config = LedgerConfig {
            rate_matching: false,
            ..LedgerConfig::default()
        };
        let leader = Some(Box::new(RegionLeader::new(&state, config)));
        Self {
            leader,
            exchange: LinkExchange::new(&state, config, term),
            state,
            term,
            log_index,
        }
    }

    fn commit_record(&mut self, record: &[u8]) {
        self.log_index += 1;
        self.state.apply_record(self.log_index, record).unwrap();
    }
}

pub struct ReferenceRun {
    pub plan: Arc<Plan>,
    pub observations: Vec<Observation>,
    regions: Vec<Region>,
    /// The region that created each account.
    account_regions: BTreeMap<AccountId, RegionId>,
    generator: TickGenerator,
    scenario: Scenario,
}

impl ReferenceRun {
    pub fn record(scenario: Scenario, overrides: &[&str]) -> Self {
        let plan = build_plan(overrides);
        let generator = TickGenerator::new(plan.clone());
        let mut run = Self {
            plan: plan.clone(),
            observations: Vec::new(),
            regions: Vec::new(),
            account_regions: BTreeMap::new(),
            generator,
            scenario,
        };
        let mut frame_loop = FrameLoop::new(plan.clone(), 0);
        let mut groups = Players::create_groups(&plan, PLAYER_OPTIONS);
        for region in plan.list_regions() {
            let state = RegionState::new(
                &plan.build_region_definition(region),
                plan.build_region_contents(region),
            );
            run.regions.push(Region::new(state.unwrap(), 1, 0));
            run.record_event(
                Duration::ZERO,
                region,
                RegionEvent::Acquired {
                    term: 1,
                    tick_number: 0,
                },
            );
            frame_loop.add_region(Duration::ZERO, region);
        }
        let end_time =
            plan.get_load_end() + Duration::from_secs_f64(plan.workload.run.drain_timeout_s);
        while let Some(now) = frame_loop
            .get_next_timeout()
            .filter(|&time| time < end_time)
        {
            for players in &mut groups {
                run.execute_commands(now, players);
            }
            run.run_tick(frame_loop.poll_tick(now).unwrap());
        }
        for region in &run.regions {
            let line = ExportLine::from_snapshot(1, &region.state.encode_snapshot()).unwrap();
            run.observations.push(Observation::Cut(
                CutObservation::from_export(&plan, &line, true)
                    .unwrap()
                    .into(),
            ));
        }
        run
    }

    /// Returns the report without barriers, after checking that barriers change no verdict.
    pub fn build_report(&self) -> Report {
        let mut builder = ReportBuilder::new(self.plan.clone());
        (self.observations.iter()).for_each(|observation| builder.record(observation.clone()));
        let report = builder.finish();
        let (streamed_report, _) = self.stream_report();
        assert_eq!(
            streamed_report.failures.is_empty(),
            report.failures.is_empty()
        );
        report
    }

    /// Returns the report with a barrier every 100 ms, and the most records that were held at once.
    pub fn stream_report(&self) -> (Report, usize) {
        let mut builder = ReportBuilder::new(self.plan.clone());
        let (mut barrier_us, mut max_record_count) = (0, 0);
        for observation in &self.observations {
            if let Observation::Tick(tick) = observation
                && tick.begin_us >= barrier_us + 100_000
            {
                barrier_us = tick.begin_us;
                max_record_count = max_record_count.max(builder.count_records());
                builder.record(Observation::Barrier {
                    time_us: barrier_us,
                });
            }
            builder.record(observation.clone());
        }
        (builder.finish(), max_record_count)
    }

    fn record_event(&mut self, time: Duration, region: RegionId, event: RegionEvent) {
        let node = self.regions[region.0 as usize].term as u32 + u32::from(region == CENTER);
        self.observations
            .push(Observation::Region(RegionObservation {
                region,
                node,
                time_us: to_microseconds(time),
                event,
            }));
    }

    fn execute_commands(&mut self, now: Duration, players: &mut Players) {
        while let Some(request) = players.poll_request(now) {
            let region = &mut self.regions[request.region.0 as usize];
            let leader = region.leader.as_mut().unwrap();
            let mut result = leader.execute_command(&request.command, now.as_millis() as u64);
            if let Err(CommandError::AccountUnresolved { account, .. }) = result {
                // This answers as the registry would.
                match *self
                    .account_regions
                    .entry(account)
                    .or_insert(request.region)
                {
                    region if region == request.region => leader.add_claim(account, false),
                    region => leader.set_account_location(account, Some(region)),
                }
                result = leader.execute_command(&request.command, now.as_millis() as u64);
                leader.clear_account_location(account);
            }
            let outcome = ReplyOutcome::from_result(&result);
            if let Some(record) = leader.take_record() {
                region.commit_record(&record);
            }
            self.observations.extend(request.observation);
            self.observations.push(players.handle_reply(
                now,
                request.command.key,
                outcome.unwrap(),
            ));
        }
    }

    fn run_tick(&mut self, due: DueTick) {
        let (now, index) = (due.scheduled_time, due.region.0 as usize);
        let is_failing = self.scenario != Scenario::FaultFree
            && due.region == CENTER
            && OUTAGE_FRAMES.contains(&due.frame);
        if is_failing && due.frame > OUTAGE_FRAMES.start {
            return;
        }
        let region = &mut self.regions[index];
        let term = region.term;
        let successor =
            is_failing.then(|| Region::new(region.state.clone(), term + 1, region.log_index));
        let mut tick = OpenTick::begin(region.leader.take().unwrap(), &mut region.exchange, now);
        let observation = self
            .generator
            .run_tick(&mut tick, term, due, &mut ())
            .unwrap();
        let receivers: Vec<_> = tick
            .list_links()
            .filter_map(|link| tick.get_link_peer(link))
            .collect();
        let (leader, record) = tick.seal().finish(&mut region.exchange);
        region.leader = Some(leader);
        region.commit_record(&record);
        self.observations
            .push(Observation::Tick(observation.clone().into()));
        if !is_failing || self.scenario == Scenario::SendBeforeCommit {
            self.transmit_frames(now, index);
        }
        if let Some(successor) = successor {
            return self.replace_leader(now, successor);
        }
        self.record_event(
            now,
            due.region,
            RegionEvent::Resolved {
                term,
                is_committed: Some(true),
            },
        );
        for (receiver, link) in receivers.into_iter().zip(observation.links) {
            self.record_event(
                now + BORDER_LATENCY,
                receiver,
                RegionEvent::Held {
                    sender: due.region,
                    sequence: link.sent_sequence,
                },
            );
        }
    }

    fn transmit_frames(&mut self, now: Duration, sender_index: usize) {
        loop {
            let (sender, mut frame) = (&mut self.regions[sender_index], Vec::new());
            let Some(receiver) = sender.exchange.poll_frame(now, &sender.state, &mut frame) else {
                return;
            };
            let receiver = &mut self.regions[receiver.peer.0 as usize];
            receiver
                .exchange
                .handle_frame(now, &receiver.state, RegionId(sender_index as u32), &frame)
                .unwrap();
        }
    }

    /// The successor acquires `CENTER` 280 ms after the fault.
    fn replace_leader(&mut self, now: Duration, successor: Region) {
        let time_us = to_microseconds(now);
        self.observations.push(Observation::Fault(FaultObservation {
            fault_index: 0,
            nodes: vec![2],
            start_us: time_us,
            end_us: time_us,
        }));
        let event = RegionEvent::Acquired {
            term: successor.term,
            tick_number: successor.state.get_tick(),
        };
        self.regions[CENTER.0 as usize] = successor;
        self.record_event(now + Duration::from_millis(280), CENTER, event);
    }
}
