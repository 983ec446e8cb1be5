//! A power loss after every file operation while segments are created, recycled and removed.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use fastrand::Rng;
use zinc_flux_storage::{SimulatedFileSystem, StorageConfig, Wal, WalWriter, open};

use crate::recording_file_system::{CrashPoint, Operation, RecordingFileSystem};
use crate::{Model, apply_random_operation, create_small_config, open_small_log};

const SEED_COUNT: u64 = 12;
/// `wal_max_bytes` of consecutive processes. A lower limit makes segments surplus.
const SIZE_LIMITS: [u64; 6] = [384 << 10, 0, 0, 384 << 10, 0, 0];
const BATCHES_PER_PROCESS: usize = 120;
const MIN_COUNT_PER_CASE: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Case {
    LossDuringRecycling,
    LossAfterRemoval,
    CreationLost,
    RemovalLost,
    /// A directory operation was lost and a later one retained.
    DirectoryReordered,
    /// A process started before a removal was durable, and then wrote batches.
    RestartWithUnsyncedRemoval,
}

/// A disk, and the state that a process must recover from it.
struct Restart {
    point: CrashPoint,
    /// The last synced batch, followed by the batch in flight if there was one.
    candidates: Vec<Model>,
}

struct Checker {
    seed: u64,
    rng: Rng,
    case_counts: BTreeMap<Case, usize>,
}

impl Checker {
    fn count_case(&mut self, case: Case, has_occurred: bool) {
        *self.case_counts.entry(case).or_default() += usize::from(has_occurred);
    }

    fn lose_power(&mut self, point: &CrashPoint) -> CrashPoint {
        let operations = &point.unsynced_operations;
        let is_retained: Vec<_> = operations.iter().map(|_| self.rng.bool()).collect();
        let is_lost = |expected: Operation| {
            (operations.iter().zip(&is_retained))
                .any(|((operation, _), is_retained)| *operation == expected && !is_retained)
        };
        self.count_case(Case::CreationLost, is_lost(Operation::Create));
        self.count_case(Case::RemovalLost, is_lost(Operation::Remove));
        let is_reordered = is_retained.windows(2).any(|pair| pair == [false, true]);
        self.count_case(Case::DirectoryReordered, is_reordered);
        point.lose_power(&is_retained, &mut self.rng)
    }

    /// Checks that a power loss at `point` leaves an intact log in the state of a candidate.
    fn check_power_loss(&mut self, point: &CrashPoint, candidates: &[Model]) {
        let (seed, operation) = (self.seed, point.last_operation);
        let is_recycling = operation == Some(Operation::Recycle);
        let is_removal = operation == Some(Operation::Remove);
        self.count_case(Case::LossDuringRecycling, is_recycling);
        self.count_case(Case::LossAfterRemoval, is_removal);
        for _ in 0..if is_recycling || is_removal { 4 } else { 1 } {
            let (_, _, recovered) = open_small_log(&self.lose_power(point).create_disk());
            assert_eq!(recovered.corruption, None, "seed {seed}, {operation:?}");
            assert!(
                (candidates.iter()).any(|model| model.is_equivalent_to(&recovered)),
                "seed {seed}, {operation:?}: state is neither the last synced batch nor the one in flight"
            );
        }
    }

    /// Writes one batch, checks a power loss after each operation, and returns those states.
    fn check_batch(
        &mut self,
        file_system: &RecordingFileSystem,
        (wal, writer): (&mut Wal, &mut WalWriter),
        model: &mut Model,
    ) -> Vec<Restart> {
        let synced_model = model.clone();
        while !wal.has_pending_writes() || self.rng.bool() {
            apply_random_operation(wal, model, &mut self.rng);
        }
        let mut batch = wal.take_batch().unwrap();
        writer.write_batch(&mut batch).unwrap();
        wal.handle_batch_synced(batch);
        let candidates = vec![synced_model, model.clone()];
        self.check_power_loss(&file_system.capture_crash_point(), &candidates[1..]);
        let points = file_system.take_crash_points().into_iter();
        points
            .inspect(|point| self.check_power_loss(point, &candidates))
            .map(|point| Restart {
                point,
                candidates: candidates.clone(),
            })
            .collect()
    }

    /// Recovers and writes batches. Returns the state after each file operation of the batches.
    fn run_process(&mut self, restart: Restart, wal_max_bytes: u64) -> Vec<Restart> {
        let file_system = RecordingFileSystem::new(&restart.point, self.rng.fork());
        let config = StorageConfig {
            wal_max_bytes,
            refuse_corruption: true,
            ..create_small_config()
        };
        let seed = self.seed;
        let (mut wal, mut writer, recovered) = open(Arc::new(file_system.clone()), config)
            .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        for point in file_system.take_crash_points() {
            self.check_power_loss(&point, &restart.candidates);
        }
        let mut model = (restart.candidates.into_iter())
            .find(|model| model.is_equivalent_to(&recovered))
            .unwrap_or_else(|| panic!("seed {seed}: the restart recovered an unexpected state"));
        let result = catch_unwind(AssertUnwindSafe(|| {
            (0..BATCHES_PER_PROCESS)
                .flat_map(|_| self.check_batch(&file_system, (&mut wal, &mut writer), &mut model))
                .collect()
        }));
        // Dropping `writer` with a queued task would block, after a failed assertion too.
        file_system.cancel_task();
        result.unwrap_or_else(|payload| resume_unwind(payload))
    }

    /// Ends a process by a kill or a power loss, preferably while a removal is unsynced.
    fn choose_restart(&mut self, mut restarts: Vec<Restart>) -> Restart {
        let has_unsynced_removal = |restart: &Restart| {
            let mut operations = restart.point.unsynced_operations.iter();
            operations.any(|(operation, _)| *operation == Operation::Remove)
        };
        let is_removal_unsynced = restarts.iter().any(has_unsynced_removal);
        self.count_case(Case::RestartWithUnsyncedRemoval, is_removal_unsynced);
        restarts.retain(|restart| has_unsynced_removal(restart) == is_removal_unsynced);
        // The second half leaves the next process a log that has reached its size limit.
        let mut restart = restarts.swap_remove(self.rng.usize(restarts.len() / 2..restarts.len()));
        if self.rng.bool() {
            restart.point = self.lose_power(&restart.point);
        }
        restart
    }
}

#[test]
fn power_loss_after_any_file_operation_loses_no_synced_batch() {
    let mut case_counts = BTreeMap::new();
    for seed in 0..SEED_COUNT {
        let mut checker = Checker {
            seed,
            rng: Rng::with_seed(seed),
            case_counts,
        };
        let disk = SimulatedFileSystem::new();
        drop(open_small_log(&disk));
        let mut restarts = vec![Restart {
            point: CrashPoint::from_disk(&disk),
            candidates: vec![Model::default()],
        }];
        for wal_max_bytes in SIZE_LIMITS {
            let restart = checker.choose_restart(restarts);
            restarts = checker.run_process(restart, wal_max_bytes);
        }
        case_counts = checker.case_counts;
    }
    assert!(
        case_counts
            .values()
            .all(|&count| count >= MIN_COUNT_PER_CASE),
        "a case occurred fewer than {MIN_COUNT_PER_CASE} times: {case_counts:?}"
    );
}
