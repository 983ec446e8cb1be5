//! Deliveries across failovers, restores, salvages and the lossy recoveries of format 3.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use zinc_flux_ledger::audit::CutAuditor;
use zinc_flux_ledger::salvage::{RegionLog, SalvageInput, reconcile_logs};
use zinc_flux_ledger::*;

use crate::harness::*;
use crate::history::{CONTEXT, continue_from, create_unlinked_region};

const STREAM: StreamId = StreamId {
    from_region: RegionId(0),
    to_region: RegionId(1),
};

/// Each delivery is a new account with one unit, so a repeated one has a greater balance.
struct Stream {
    sender: Region,
    receiver: Region,
    context: HistoryContext,
    /// The accounts that the sender's log has carried.
    sent_accounts: BTreeSet<AccountId>,
    account_count: u64,
    epoch: u64,
    rng: Rng,
}

/// A log of the sender from which a lossy recovery can continue.
type Survivor = (RegionState, BTreeSet<AccountId>);

impl Stream {
    /// The sender's first history has no ID, as in format 2.
    fn new(seed: u64) -> Self {
        let [sender, receiver] = [0, 1].map(create_unlinked_region);
        Self {
            sender,
            receiver,
            context: CONTEXT,
            sent_accounts: BTreeSet::new(),
            account_count: 0,
            epoch: 0,
            rng: Rng::with_seed(seed),
        }
    }

    fn elect_leader(&mut self, is_restore: bool) {
        self.context.random_bits = self.rng.u64(..);
        self.context.unix_time += Duration::from_secs(3);
        self.sender = continue_from(&self.sender.state, is_restore, self.context);
    }

    fn send_account(&mut self) {
        self.account_count += 1;
        let (account, to_region) = (AccountId(self.account_count), STREAM.to_region);
        let operations = [
            create_ore(Location::Account(account), 1),
            Operation::Carry { account, to_region },
        ];
        let leader = self.sender.get_leader();
        leader.set_world_regions(&Arc::new((0..2).map(RegionId).collect()));
        leader.add_claim(account, false);
        let reply = leader.execute_command(&build_command(account.0, &operations), UNIX_TIME_MS);
        assert!(matches!(
            reply.unwrap().outcome,
            CommandOutcome::Applied { .. }
        ));
        self.sender.commit_all();
        self.sent_accounts.insert(account);
    }

    fn copy_log(&self) -> Survivor {
        (self.sender.state.clone(), self.sent_accounts.clone())
    }

    /// Returns the log of a leader with one uncommitted carry, and elects its successor.
    fn isolate_leader(&mut self) -> Survivor {
        let committed_log = self.copy_log();
        self.send_account();
        let survivor = self.copy_log();
        (self.sender.state, self.sent_accounts) = committed_log;
        self.elect_leader(false);
        survivor
    }

    fn recover_sender(&mut self, survivor: Survivor) {
        (self.sender.state, self.sent_accounts) = survivor;
        self.context.recovery_count += 1;
        self.elect_leader(false);
    }

    fn restore_world(&mut self) {
        (self.epoch, self.context.recovery_count) = (0, 0);
        self.elect_leader(true);
        self.receiver = continue_from(&self.receiver.state, true, CONTEXT);
    }

    /// Salvages and restores the world, in which the sender has only the log of `survivor`. Returns the
    /// units that the salvage has logged as duplicated, minus those that it has logged as lost.
    fn salvage_world(&mut self, survivor: Survivor) -> i128 {
        (self.sender.state, self.sent_accounts) = survivor;
        let logs = [&self.sender.state, &self.receiver.state].map(|state| {
            let log = RegionLog {
                snapshot: state.encode_snapshot().into(),
                blobs: Vec::new(),
                records: Vec::new(),
            };
            (state.get_id(), log)
        });
        let input = SalvageInput {
            logs: logs.into(),
            damaged_regions: [STREAM.from_region].into(),
            ..SalvageInput::default()
        };
        let cut = reconcile_logs(input).unwrap();
        [self.sender.state, self.receiver.state] =
            [STREAM.from_region, STREAM.to_region].map(|id| cut.states[&id].clone());
        self.restore_world();
        let get_units =
            |totals: &BTreeMap<_, u128>| totals.get(&ORE).map_or(0, |units| units.cast_signed());
        let adjustments = cut.adjustments.iter();
        adjustments
            .map(|entry| get_units(&entry.sources) - get_units(&entry.sinks))
            .sum()
    }

    fn list_batches(&self) -> Vec<DeliveryBatch> {
        let build_batch = |sequence| self.sender.state.build_delivery_batch(STREAM, sequence);
        std::iter::successors(build_batch(0), |batch| {
            build_batch(batch.get_last_sequence())
        })
        .collect()
    }

    fn receive_batch(&mut self, batch: &DeliveryBatch) -> DeliveryReceipt {
        let receipt = self.receiver.get_leader().receive_deliveries(batch);
        self.receiver.commit_all();
        receipt
    }

    fn release_deliveries(&mut self, receipt: DeliveryReceipt) {
        self.sender.get_leader().release_deliveries(STREAM, receipt);
        self.sender.commit_all();
    }

    fn drain_outbox(&mut self) {
        for batch in self.list_batches() {
            let receipt = self.receive_batch(&batch);
            self.release_deliveries(receipt);
        }
        assert!(self.list_batches().is_empty(), "the stream is blocked");
    }

    /// Elects `leader_count` leaders, each of which delivers one account. Returns their batches.
    fn send_from_leaders(&mut self, leader_count: usize) -> Vec<DeliveryBatch> {
        let mut batches = Vec::new();
        for _ in 0..leader_count {
            self.elect_leader(false);
            self.send_account();
            batches.extend(self.list_batches());
            self.drain_outbox();
        }
        batches
    }

    /// Returns the settled epoch, which both regions have then logged.
    fn run_audit(&mut self) -> u64 {
        self.epoch += 1;
        let marker = CutMarker {
            epoch: self.epoch,
            ..CutMarker::default()
        };
        let mut auditor = CutAuditor::new(self.epoch, 2);
        for region in [&mut self.sender, &mut self.receiver] {
            region.get_leader().append_marker(marker);
            region.commit_all();
            auditor.add_report(region.state.build_cut_report(), None);
        }
        let settled_epoch = auditor.find_settled_epoch().unwrap();
        for region in [&mut self.sender, &mut self.receiver] {
            region.get_leader().settle_epoch(settled_epoch);
            region.commit_all();
        }
        settled_epoch
    }

    fn assert_exactly_once(&mut self, description: &str) {
        self.drain_outbox();
        let accounts = self.receiver.state.get_accounts();
        for id in &self.sent_accounts {
            assert!(accounts.contains_key(id), "{description}: {id} is lost");
        }
        for (id, account) in accounts {
            let count = account.get_balance(ORE);
            assert_eq!(count, 1, "{description}: {id} has arrived {count} times");
        }
    }
}

#[test]
fn every_kept_delivery_arrives_once_in_random_histories() {
    for seed in 0..300 {
        let mut stream = Stream::new(seed);
        let (mut survivors, mut late_batches) = (Vec::new(), Vec::new());
        // Settled receipts of format 2 are dropped at once, which the next test shows with a restore.
        let is_upgraded = seed % 2 == 0;
        if is_upgraded {
            stream.send_account();
        }
        stream.elect_leader(false);
        for _ in 0..60 {
            match stream.rng.u8(..20) {
                0..=5 => stream.send_account(),
                6..=8 => late_batches.extend(stream.list_batches()),
                9..=11 if !late_batches.is_empty() => {
                    let index = stream.rng.usize(..late_batches.len());
                    stream.receive_batch(&late_batches[index]);
                }
                12 => stream.drain_outbox(),
                13 => _ = stream.run_audit(),
                14 => {
                    stream.context.unix_time = CONTEXT.unix_time * stream.rng.u32(..3);
                    stream.context.is_unreplicated = stream.rng.bool();
                    stream.elect_leader(false);
                    stream.receiver.fail_over();
                }
                15 => survivors.push(stream.copy_log()),
                16 => survivors.push(stream.isolate_leader()),
                17 if !survivors.is_empty() => {
                    let index = stream.rng.usize(..survivors.len());
                    stream.recover_sender(survivors.swap_remove(index));
                }
                18 if !is_upgraded => {
                    (survivors, late_batches) = Default::default();
                    stream.restore_world();
                }
                _ => {}
            }
        }
        stream.assert_exactly_once(&format!("seed {seed}"));
    }
}

#[test]
fn salvage_repeats_no_delivery_whose_receipt_has_been_dropped() {
    let mut stream = Stream::new(1);
    stream.send_account();
    let survivor = stream.copy_log();
    stream.drain_outbox();
    stream.run_audit();
    stream.salvage_world(survivor);
    stream.assert_exactly_once("the salvage");
}

/// Salvages the log of an isolated leader, after `leader_count` successors have each sent and been
/// audited. Also returns the surplus that the salvage has logged.
fn salvage_tail_after_successors(leader_count: usize) -> (Stream, i128) {
    let mut stream = Stream::new(1);
    stream.elect_leader(false);
    stream.send_account();
    let survivor = stream.isolate_leader();
    for _ in 0..leader_count {
        stream.send_account();
        stream.drain_outbox();
        stream.run_audit();
        stream.elect_leader(false);
    }
    let surplus = stream.salvage_world(survivor);
    (stream, surplus)
}

#[test]
fn uncommitted_delivery_arrives_although_its_epoch_has_been_settled() {
    let (mut stream, surplus) = salvage_tail_after_successors(31);
    stream.assert_exactly_once("the tail");
    assert_eq!(surplus, 31);
}

#[test]
fn salvage_logs_an_uncommitted_delivery_as_lost_if_its_receipt_has_been_dropped() {
    let (mut stream, surplus) = salvage_tail_after_successors(32);
    stream.drain_outbox();
    assert_eq!(
        stream.receiver.state.get_accounts().get(&AccountId(2)),
        None
    );
    assert_eq!(surplus, 32 - 1);
}

/// Discards 100 leaders whose clocks read `discarded_time`, and recovers 10 s after `CONTEXT`.
fn check_deliveries_after_discarded_leaders(discarded_time: Duration) {
    for recovery_count in 0..2 {
        let mut stream = Stream::new(1);
        for _ in 0..recovery_count {
            stream.recover_sender(stream.copy_log());
        }
        let survivor = stream.copy_log();
        for _ in 0..100 {
            stream.context.unix_time = discarded_time;
            stream.elect_leader(false);
            stream.send_account();
            stream.drain_outbox();
        }
        stream.context.unix_time = CONTEXT.unix_time + Duration::from_secs(10);
        stream.recover_sender(survivor);
        // The leader that skips the numbers creates no delivery.
        stream.elect_leader(false);
        stream.send_account();
        stream.assert_exactly_once("the recovered sender");
    }
}

#[test]
fn new_delivery_arrives_after_a_recovery_that_discards_rapid_failovers() {
    check_deliveries_after_discarded_leaders(CONTEXT.unix_time);
}

#[test]
fn new_delivery_arrives_after_a_recovery_that_discards_leaders_with_wrong_clocks() {
    check_deliveries_after_discarded_leaders(CONTEXT.unix_time + Duration::from_secs(86_400));
}

#[test]
fn new_delivery_arrives_after_a_recovery_that_discards_a_recovery_with_a_wrong_clock() {
    let mut stream = Stream::new(1);
    let survivor = stream.copy_log();
    stream.context.unix_time += Duration::from_secs(86_400);
    stream.recover_sender(survivor.clone());
    let late_batches = stream.send_from_leaders(100);
    stream.context = CONTEXT;
    stream.recover_sender(survivor);
    stream.send_from_leaders(100);
    for batch in late_batches {
        stream.receive_batch(&batch);
    }
    stream.assert_exactly_once("the recovered sender");
}

/// Rolls back 100 leaders whose clocks were ahead by `clock_error`, on every replica, and sends one account.
fn send_after_undetected_rollback(clock_error: Duration) -> Stream {
    let mut stream = Stream::new(1);
    let old_log = stream.copy_log();
    stream.context.unix_time += clock_error;
    stream.send_from_leaders(100);
    stream.context.unix_time -= clock_error;
    (stream.sender.state, stream.sent_accounts) = old_log;
    stream.elect_leader(false);
    stream.send_account();
    stream
}

#[test]
fn new_delivery_arrives_after_an_undetected_rollback_of_many_leaders() {
    send_after_undetected_rollback(Duration::ZERO).assert_exactly_once("the rolled back sender");
}

/// The first of the receiver's receipts covers every lower history ID of its generation, so the account is lost.
#[test]
fn undetected_rollback_of_many_leaders_with_wrong_clocks_fails_the_audit_until_a_salvage() {
    let mut stream = send_after_undetected_rollback(Duration::from_secs(86_400));
    stream.drain_outbox();
    let reports =
        [&stream.sender, &stream.receiver].map(|region| Some(region.state.build_cut_report()));
    let violation = audit::Violation::DeliveryMismatch {
        quantity: ORE,
        surplus: 100 - 1,
    };
    assert!(
        audit::audit_cut(0, &reports, &[])
            .violations
            .contains(&violation)
    );

    assert_eq!(
        stream.salvage_world((stream.sender.state.clone(), BTreeSet::new())),
        100 - 1
    );
    stream.send_account();
    stream.assert_exactly_once("the successor");
}

/// Each history has up to 80 leaders with arbitrary clocks, and can be discarded by the next recovery.
#[test]
fn new_deliveries_arrive_once_after_random_recoveries_with_wrong_clocks() {
    for seed in 0..20 {
        let mut stream = Stream::new(seed);
        let (mut survivors, mut late_batches) = (vec![stream.copy_log()], Vec::new());
        for _ in 0..6 {
            stream.context.unix_time = CONTEXT.unix_time * stream.rng.u32(..4);
            let survivor = survivors[stream.rng.usize(..survivors.len())].clone();
            stream.recover_sender(survivor);
            for _ in 0..2 {
                stream.context.unix_time = CONTEXT.unix_time * stream.rng.u32(..4);
                let leader_count = stream.rng.usize(..=40);
                late_batches.extend(stream.send_from_leaders(leader_count));
                survivors.push(stream.copy_log());
            }
            for batch in &late_batches {
                stream.receive_batch(batch);
            }
            stream.assert_exactly_once(&format!("seed {seed}"));
        }
    }
}

#[test]
fn late_batch_stays_applied_after_any_number_of_failovers() {
    let mut stream = Stream::new(1);
    for batch in stream.send_from_leaders(100) {
        stream.receive_batch(&batch);
    }
    stream.assert_exactly_once("the failovers");
}

#[test]
fn heir_ignores_a_delivery_that_the_removed_region_has_applied() {
    let mut stream = Stream::new(1);
    stream.elect_leader(false);
    stream.send_account();
    stream.receive_batch(&stream.list_batches()[0]);
    stream.send_account();
    let step = crate::topology::build_inheritance(1, &stream.receiver);
    stream.receiver = create_unlinked_region(2);
    stream.receiver.get_leader().execute_step(step).unwrap();
    stream.receiver.commit_all();
    stream.receiver.fail_over();
    stream.assert_exactly_once("the heir");
}

#[test]
fn audit_settles_no_epoch_with_a_pending_delivery() {
    let mut stream = Stream::new(1);
    stream.run_audit();
    stream.send_account();
    assert_eq!(stream.run_audit(), 1, "a pending epoch is settled");
    stream.drain_outbox();
    assert_eq!(stream.run_audit(), 3);
}
