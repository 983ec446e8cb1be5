//! A world of remote hosts in one thread, in which one record may be corrupt.
//!
//! Invariant checked: the validator accepts every correct record, with the leader's output. After any
//! accepted record, followers and later leaders run, all escrow drains, and every audit balances.

mod paging;
mod region;
mod script;

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use fastrand::Rng;
use region::{Append, HostedRegion};
use script::{ACCOUNT_COUNT, BOUND, REGION_COUNT, UNIX_TIME_MS};
use zinc_flux_ledger::audit::{AuditVerdict, audit_cut};
use zinc_flux_ledger::*;

use super::{apply_edits, select_sample};

/// The number of random steps before the faults stop.
const STEP_COUNT: usize = 400;
/// The number of steps after a corrupt record.
const LATER_STEP_COUNT: usize = 60;
/// From this seed on, hosts evict accounts and read their states from storage.
const FIRST_PAGING_SEED: u64 = 100;

/// A correct record of one run, with what its validation needs.
pub struct RecordSample {
    seed: u64,
    /// The number of earlier records of the run.
    number: usize,
    state: RegionState,
    values: ForwardedValues,
    append: Append,
}

impl RecordSample {
    /// Returns the record.
    pub fn get_record(&self) -> &[u8] {
        &self.append.record
    }

    /// Validates `record` in place of the sample's. If that succeeds, repeats the run with it, and checks
    /// the world afterwards. Returns the result of the validation.
    pub fn check_replacement(&self, record: Vec<u8>) -> Result<(), ValidationError> {
        let (Append { tags, report, .. }, config) = (self.append.clone(), build_config(self.seed));
        let mut validator = RecordValidator::new(&self.state, config);
        let validated = validator.validate_record(&record, &tags, report, &self.values)?;
        // A storage leader checks this against the directory.
        if validated.max_receiver >= Some(RegionId(REGION_COUNT as u32)) {
            return Err(ValidationError::UnknownValue("a receiving region"));
        }
        let mut world = HostedWorld::new(self.seed);
        world.replacement = Some((self.number, record));
        while world.replacement.is_some() {
            world.run_step();
        }
        (0..LATER_STEP_COUNT).for_each(|_| world.run_step());
        world.check_convergence();
        Ok(())
    }
}

/// Runs the correct world of `seed`. Returns its records, and adds to the counts of its events.
pub fn run_hosted_world(
    seed: u64,
    event_counts: &mut BTreeMap<&'static str, usize>,
) -> Vec<RecordSample> {
    let mut world = HostedWorld::new(seed);
    (world.samples, world.event_counts) = (Some(Vec::new()), std::mem::take(event_counts));
    (0..STEP_COUNT).for_each(|_| world.run_step());
    let samples = world.samples.take().unwrap_or_default();
    world.check_convergence();
    *event_counts = world.event_counts;
    samples
}

/// Replaces one record of a remote host with an edited one.
pub fn fuzz_host_record(input: &[u8]) {
    static SAMPLES: LazyLock<Vec<RecordSample>> = LazyLock::new(|| {
        (0..8)
            .flat_map(|seed| run_hosted_world(seed, &mut BTreeMap::new()))
            .collect()
    });
    let (sample, edits) = select_sample(&SAMPLES, input);
    _ = sample.check_replacement(apply_edits(sample.get_record(), edits));
}

fn build_config(seed: u64) -> LedgerConfig {
    LedgerConfig {
        delta_frames: seed % 4 != 3,
        ..LedgerConfig::default()
    }
}

struct HostedWorld {
    regions: Vec<HostedRegion>,
    random: Rng,
    seed: u64,
    now: Duration,
    marker: CutMarker,
    /// The sender, the receiver and the bytes of each frame in flight.
    frames: Vec<(RegionId, RegionId, Vec<u8>)>,
    record_count: usize,
    /// The number of the corrupt record, and its bytes.
    replacement: Option<(usize, Vec<u8>)>,
    /// The region whose host has sent that record, until it loses its lease.
    corrupt_region: Option<usize>,
    samples: Option<Vec<RecordSample>>,
    event_counts: BTreeMap<&'static str, usize>,
}

impl HostedWorld {
    fn new(seed: u64) -> Self {
        let create_region = |id| {
            HostedRegion::new(
                script::build_state(id),
                build_config(seed),
                seed >= FIRST_PAGING_SEED,
                Duration::ZERO,
            )
        };
        Self {
            regions: (0..REGION_COUNT as u32).map(create_region).collect(),
            random: Rng::with_seed(seed),
            seed,
            now: Duration::ZERO,
            marker: CutMarker::default(),
            frames: Vec::new(),
            record_count: 0,
            replacement: None,
            corrupt_region: None,
            samples: None,
            event_counts: BTreeMap::new(),
        }
    }

    fn count_event(&mut self, event: &'static str, has_happened: bool) {
        *self.event_counts.entry(event).or_default() += usize::from(has_happened);
    }

    fn run_step(&mut self) {
        self.now += Duration::from_millis(self.random.u64(..30));
        let index = [0, 0, 1, 1, 2][self.random.usize(..5)];
        let unix_time_ms = UNIX_TIME_MS + self.now.as_millis() as u64;
        (self.regions[index].get_leader()).set_time(self.now, unix_time_ms);
        match self.random.u8(..111) {
            0..14 => self.run_tick(index, script::run_physics),
            14..16 => {
                let region = &mut self.regions[index];
                let leader = region.leader.take().expect("no tick is open");
                let mut tick = OpenTick::begin(leader, &mut region.inbox, self.now);
                script::run_physics(&mut tick, &mut self.random);
                region.leader = Some(tick.roll_back());
            }
            16..30 => self.execute_commands(index, unix_time_ms),
            30..38 => self.flush_record(index),
            38..50 => self.regions[index].commit_record(),
            50..54 => self.regions[index].commit_records(),
            54..64 => self.transmit_frames(index),
            64..76 => self.deliver_frame(true),
            76..88 => {
                let lacks_base = self.regions[index].forward_input(self.random.u8(..12) == 0);
                self.count_event("missing base", lacks_base);
            }
            88..94 => self.exchange_deliveries(index),
            94 | 95 => self.begin_cut(index),
            96 | 108 => self.update_configuration(index),
            97 => self.replace_host(index),
            98..101 => self.regions[index].evict_stored_accounts(),
            101..108 => {
                let account_count = self.regions[index].evict_host_accounts();
                self.count_event("eviction on a host", account_count > 0);
            }
            // The records that a corrupt host retains differ from the accepted ones.
            _ if self.corrupt_region == Some(index) => {}
            _ => self.regions[index].replace_storage_leader(self.now),
        }
    }

    fn replace_host(&mut self, index: usize) {
        self.corrupt_region.take_if(|region| *region == index);
        self.regions[index].replace_host(self.now);
    }

    fn run_tick(&mut self, index: usize, physics: fn(&mut OpenTick, &mut Rng)) {
        let region = &mut self.regions[index];
        let leader = region.leader.take().expect("no tick is open");
        let mut tick = OpenTick::begin(leader, &mut region.inbox, self.now);
        physics(&mut tick, &mut self.random);
        let tick = tick.seal();
        let deferrable_record = tick.get_deferrable_record();
        let (leader, record, output) = tick.into_parts();
        region.leader = Some(leader);
        self.append_record(index, record, Some(output), deferrable_record);
    }

    fn flush_record(&mut self, index: usize) {
        let HostedRegion { leader, inbox, .. } = &mut self.regions[index];
        let leader = leader.as_mut().expect("no tick is open");
        if leader.has_urgent_input(inbox) || leader.has_acknowledged_parcel(inbox) {
            leader.apply_urgent_input(inbox);
        }
        let deferrable_record = leader.get_deferrable_record();
        if let Some(record) = leader.take_record() {
            self.append_record(index, record, None, deferrable_record);
        }
    }

    fn append_record(
        &mut self,
        index: usize,
        record: bytes::Bytes,
        output: Option<TickOutput>,
        deferrable_record: Option<DeferrableRecord>,
    ) {
        let (region, seed, number) = (&mut self.regions[index], self.seed, self.record_count);
        self.record_count += 1;
        let mut append = Append {
            record,
            tags: region.get_leader().take_input_tags(),
            report: output.clone().map(TickOutput::into_report),
        };
        if let Some(samples) = &mut self.samples {
            samples.push(RecordSample {
                seed,
                number,
                state: region.build_accepted_state(),
                values: region.values.clone(),
                append: append.clone(),
            });
        }
        if let Some((_, record)) = self.replacement.take_if(|(other, _)| *other == number) {
            (append.record, self.corrupt_region) = (record.into(), Some(index));
        }
        let result = region.accept_record(append, self.now);
        if self.corrupt_region == Some(index) {
            return result.map_or_else(|_| self.replace_host(index), drop);
        }
        let result = result.unwrap_or_else(|error| panic!("seed {seed}, record {number}: {error}"));
        assert_eq!(result.tick_output, output, "seed {seed}, record {number}");
        // A write that was rolled back keeps only the leader from deferring.
        assert!(deferrable_record.is_none() || result.deferrable_record == deferrable_record);
        if self.samples.is_some() {
            let state = region.build_accepted_state();
            let pager = region.get_leader().get_account_pager();
            let [accounts, expected] =
                [pager.get_table(), state.get_accounts()].map(|table| {
                    // A copy leaves the table's own states unloaded.
                    Vec::from_iter(table.scan(..).map(|(id, account)| {
                        (id, account.balances.clone(), account.state.load_copy())
                    }))
                });
            assert_eq!(accounts, expected, "seed {seed}, record {number}");
        }
        self.count_event("deferrable record", deferrable_record.is_some());
        self.count_event("tick", output.is_some());
    }

    fn find_holder(&self, account: AccountId) -> Option<RegionId> {
        let mut states = self.regions.iter().map(|region| &region.state);
        Some(
            states
                .find(|state| state.get_accounts().contains_key(&account))?
                .get_id(),
        )
    }

    fn execute_commands(&mut self, index: usize, unix_time_ms: u64) {
        let holders = Vec::from_iter((0..ACCOUNT_COUNT).map(|id| self.find_holder(AccountId(id))));
        let (region, random) = (&mut self.regions[index], &mut self.random);
        let accounts = region.state.get_accounts().clone();
        let leader = region.get_leader();
        for (account, &holder) in (0..).map(AccountId).zip(&holders) {
            leader.set_account_location(account, holder);
            let mut scan = MessageScan {
                cursor: None,
                remaining_count: usize::MAX,
            };
            match holder.filter(|&region| region != leader.get_id()) {
                Some(region) => leader.forward_held_messages(account, region, &mut scan),
                None => leader.deliver_held_messages(account, true, &mut scan),
            }
        }
        leader.expire_offers();
        if random.u8(..4) == 0 {
            return drop(leader.execute_batch(
                &script::draw_batch(&accounts, random),
                unix_time_ms,
                false,
            ));
        }
        let command = script::draw_command(&accounts, random);
        let reply = leader.execute_command(&command, unix_time_ms);
        if reply.is_ok_and(|reply| matches!(reply.outcome, CommandOutcome::Applied { .. })) {
            for operation in &command.operations {
                self.count_event("offer", matches!(operation, Operation::Offer { .. }));
                self.count_event(
                    "acceptance",
                    matches!(operation, Operation::AcceptOffer { .. }),
                );
                self.count_event("carry", matches!(operation, Operation::Carry { .. }));
            }
        }
    }

    fn transmit_frames(&mut self, index: usize) {
        let region = &mut self.regions[index];
        if region.exchange.needs_current_state(&region.state) {
            region.apply_backlog();
        }
        let mut bytes = Vec::new();
        while let Some(frame) = (region.exchange).poll_frame(self.now, &region.state, &mut bytes) {
            (self.frames).push((
                region.state.get_id(),
                frame.peer,
                std::mem::take(&mut bytes),
            ));
        }
    }

    /// With `has_faults`, the network loses, duplicates and reorders frames.
    fn deliver_frame(&mut self, has_faults: bool) {
        if self.frames.is_empty() {
            return;
        }
        let fault = has_faults.then(|| self.random.u8(..10));
        let position = (fault == Some(0)).then(|| self.random.usize(..self.frames.len()));
        let frame @ (from, to, _) = self.frames.remove(position.unwrap_or(0));
        match fault {
            Some(1) => return,
            Some(2) => self.frames.push(frame.clone()),
            _ => {}
        }
        let region = &mut self.regions[to.0 as usize];
        (region
            .exchange
            .handle_frame(self.now, &region.state, from, &frame.2))
        .expect("a frame of accepted records is valid");
    }

    /// Sends one batch of each stream of the region at `index`, and its receipt.
    fn exchange_deliveries(&mut self, index: usize) {
        self.regions[index].apply_backlog();
        for stream in Vec::from_iter(self.regions[index].state.list_delivery_streams()) {
            let Some(mut batch) = self.regions[index].state.build_delivery_batch(stream, 0) else {
                continue;
            };
            batch.attach_tags();
            let receiver_index = stream.to_region.0 as usize;
            let receiver = &mut self.regions[receiver_index];
            receiver.values.add_marker(batch.marker);
            let host_receipt = receiver.get_leader().receive_deliveries(&batch);
            self.flush_record(receiver_index);
            self.regions[receiver_index].commit_records();
            let mut receipt = self.regions[receiver_index]
                .state
                .build_delivery_receipt(&batch);
            if self.samples.is_some() {
                assert_eq!(
                    receipt.sequence, host_receipt.sequence,
                    "seed {}",
                    self.seed
                );
            }
            receipt.attach_tag(stream);
            let sender = &mut self.regions[index];
            sender.values.add_marker(receipt.marker);
            sender.get_leader().release_deliveries(stream, receipt);
            self.count_event("delivery batch", true);
        }
    }

    fn update_configuration(&mut self, index: usize) {
        let region = &mut self.regions[index];
        let mut registry = script::build_state(0).list_registry();
        registry.push((QuantityDefinition::new("salt"), BOUND));
        let revision = self.random.u64(1..4);
        if revision == 2 {
            registry[0].0.checkpoint_mode = CheckpointMode::Covered;
        }
        region.values.add_registry(&registry, revision);
        let tick_rate = TickRate::from_hz([7.0, 60.0][self.random.usize(..2)]);
        let leader = region.get_leader();
        (leader.update_registry(&registry, revision)).expect("the registry extends the region's");
        if self.random.bool() {
            leader.append_history_action(HistoryAction::Record(RetentionLimits {
                segment_bytes: 256,
                ..RetentionLimits::HISTORY
            }));
        }
        leader.set_tick_rate(tick_rate.expect("the rate is in range"));
    }

    /// Checks the latest cut as far as it is complete, and starts the next at the region at `index`.
    fn begin_cut(&mut self, index: usize) {
        let is_complete = self.check_cut();
        self.count_event("balanced cut", is_complete);
        self.marker = CutMarker {
            epoch: self.marker.epoch + 1,
            retains_state: self.random.bool(),
        };
        self.send_marker(index);
    }

    fn send_marker(&mut self, index: usize) {
        let region = &mut self.regions[index];
        region.values.add_marker(self.marker);
        region.get_leader().append_marker(self.marker);
    }

    /// Returns whether every region has the latest cut.
    fn check_cut(&self) -> bool {
        let reports = self.regions.iter().map(|region| {
            let cut = region.state.get_cut(self.marker.epoch).ok()?;
            if let Some(snapshot) = &cut.snapshot {
                let snapshot = snapshot
                    .encode_with_blobs()
                    .expect("the state is in memory");
                RegionState::decode_cut_with_blobs(snapshot).expect("a backup can be restored");
            }
            Some((*cut.report).clone())
        });
        let result = audit_cut(self.marker.epoch, &Vec::from_iter(reports), &[]);
        assert_eq!(result.violations, [], "seed {}", self.seed);
        result.verdict == AuditVerdict::Balanced
    }

    /// Stops the faults and the writes. Then checks that all escrow drains, and that the world balances.
    fn check_convergence(&mut self) {
        for round in 0..8 {
            self.now += Duration::from_millis(400);
            for index in 0..REGION_COUNT {
                if round == 2 {
                    self.replace_host(index);
                }
                self.regions[index].forward_input(false);
                self.run_tick(index, |_, _| {});
                self.regions[index].commit_records();
                self.exchange_deliveries(index);
                self.transmit_frames(index);
                while !self.frames.is_empty() {
                    self.deliver_frame(false);
                }
            }
        }
        self.marker = CutMarker {
            epoch: self.marker.epoch + 1,
            retains_state: true,
        };
        for index in 0..REGION_COUNT {
            self.send_marker(index);
            self.flush_record(index);
            self.regions[index].commit_records();
        }
        assert!(self.check_cut(), "seed {}", self.seed);
        for HostedRegion {
            state, exchange, ..
        } in &self.regions
        {
            assert_eq!(
                state.list_delivery_streams().count(),
                0,
                "seed {}",
                self.seed
            );
            for link in (0..state.list_neighbors().len() as u16).map(LinkId) {
                let status = exchange.get_link_status(state, link);
                let is_drained = status.acknowledged_sequence == status.sent_sequence;
                // A cell that is full refuses a credit.
                let peer = &self.regions[status.peer.0 as usize];
                let is_refused = peer
                    .exchange
                    .get_link_status(&peer.state, link)
                    .credit_refusal
                    .is_some();
                assert!(is_drained || is_refused, "seed {}: {status:?}", self.seed);
            }
        }
    }
}
