//! Valid inputs for the fuzz targets, produced by the current encoders.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use zinc_flux_blob::{Blob, Snapshot};
use zinc_flux_ledger::{
    AccountId, Command, CommandKey, CutMarker, LedgerConfig, LinkExchange, Location, OpenTick,
    Operation, QuantityId, RegionId, RegionLeader, RegionState,
};
use zinc_flux_storage::{FileSystem, GroupSnapshot, SimulatedFileSystem, StorageConfig};
use zinc_flux_workload::Plan;

use crate::Scenario;

pub(super) static LEDGER_SAMPLES: LazyLock<LedgerSamples> = LazyLock::new(build_ledger_samples);
pub(super) static LOG_SAMPLE: LazyLock<Vec<u8>> = LazyLock::new(build_log_sample);

/// Encoded inputs of regions 0 and 1, each with the state that accepts it.
#[derive(Default)]
pub(super) struct LedgerSamples {
    pub records: Vec<(RegionState, Vec<u8>)>,
    pub frames: Vec<(RegionState, Vec<u8>)>,
}

fn build_ledger_samples() -> LedgerSamples {
    let mut workload = Scenario::new(0).workload;
    (
        workload.world.cells_per_region,
        workload.world.cells_per_border,
    ) = (300, 40);
    let plan = Plan::new(workload).expect("the workload is valid");
    let mut regions = [RegionId(0), RegionId(1)].map(|region| {
        let state = crate::tasks::build_initial_state(&plan, region);
        (LinkExchange::new(&state, LedgerConfig::default(), 0), state)
    });
    let mut samples = LedgerSamples::default();
    for index in 1..=8 {
        let [(exchange, state), (peer_exchange, peer_state)] = &mut regions;
        let now = Duration::from_secs(index);
        let mut leader = Box::new(RegionLeader::new(state, LedgerConfig::default()));
        leader.add_claim(AccountId(index), false);
        leader.append_marker(CutMarker {
            epoch: index / 3,
            retains_state: true,
        });
        let mut tick = OpenTick::begin(leader, exchange, now);
        write_tick(&mut tick, peer_state.get_id(), index);
        let (_, record) = tick.seal().finish(exchange);
        samples.records.push((state.clone(), record.to_vec()));
        state
            .apply_record(index, &record)
            .expect("a leader's record is valid");
        let mut frame = Vec::new();
        while let Some(destination) = exchange.poll_frame(now, state, &mut frame) {
            if destination.peer == peer_state.get_id() {
                peer_exchange
                    .handle_frame(now, peer_state, state.get_id(), &frame)
                    .expect("a leader's frame is valid");
                samples.frames.push((peer_state.clone(), frame.clone()));
            }
            frame.clear();
        }
        regions.reverse();
    }
    let [(_, state), _] = regions;
    add_covered_records(state, &mut samples);
    samples
}

/// Adds a change of mode, a dense checkpoint, a cover from the pool, and the pool's cancellation.
fn add_covered_records(mut state: RegionState, samples: &mut LedgerSamples) {
    let (config, quantity) = (LedgerConfig::default(), QuantityId(0));
    let mut exchange = LinkExchange::new(&state, config, 0);
    let mut leader = Box::new(RegionLeader::new(&state, config));
    let mut registry = state.list_registry();
    registry[0].0.checkpoint_mode = zinc_flux_ledger::CheckpointMode::Covered;
    (leader.update_registry(&registry, 1)).expect("the registry is the region's");
    let amounts = Vec::from_iter((0..300).map(|cell| (1 << 40) + cell * 7 % 11));
    for apply_sources in [
        OpenTick::apply_deferred_sources,
        OpenTick::apply_rewindable_sources,
    ] {
        let mut tick = OpenTick::begin(leader, &mut exchange, Duration::ZERO);
        apply_sources(&mut tick, quantity, "rain", 0, &amounts).expect("the cells exist");
        let amount = tick.get_cell(quantity, 100);
        (tick.apply_sinks(quantity, "drain", 100, &[amount])).expect("the cell has the amount");
        let record;
        (leader, record) = tick.seal().finish(&mut exchange);
        samples.records.push((state.clone(), record.to_vec()));
        (state.apply_record(state.get_applied_index() + 1, &record))
            .expect("a leader's record is valid");
    }
    let cancellation = RegionLeader::new(&state, config).take_record();
    (samples.records).extend(cancellation.map(|record| (state, record.to_vec())));
}

fn write_tick(tick: &mut OpenTick, peer: RegionId, index: u64) {
    let (account, quantity) = (AccountId(index), QuantityId(0));
    let link = tick.find_link(peer).expect("regions 0 and 1 are neighbors");
    let amounts: Vec<u64> = (0..tick.get_border_cells(link).len() as u64)
        .map(|pair| pair % index * 7)
        .collect();
    tick.send(link, quantity, &amounts, &mut amounts.clone())
        .expect("the link and quantity exist");
    tick.publish_halo(quantity).expect("the quantity exists");
    let operations = vec![
        Operation::Source {
            to: Location::Cell(0),
            quantity,
            amount: 9,
            reason: "rain".into(),
        },
        Operation::Move {
            from: Location::Cell(0),
            to: Location::Account(account),
            quantity,
            amount: 5,
        },
        Operation::Put {
            account: Some(account),
            key: "name".into(),
            value: "value".into(),
            expected_version: None,
        },
        Operation::Carry {
            account,
            to_region: peer,
        },
    ];
    let command = Command {
        key: CommandKey::new(index, 0),
        caller: "fuzzer".into(),
        operations,
    };
    tick.execute_command(&command, index)
        .expect("the command is valid");
}

fn create_blob_snapshot() -> Snapshot {
    let contents = [&b"first"[..], &[], &[7; 5000]];
    Snapshot {
        data: "data".into(),
        blobs: contents.map(|blob| Blob::new(blob.to_vec().into())).into(),
    }
}

/// A packed snapshot, and a pack file with its blobs.
pub(super) static BLOB_SAMPLES: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let (disk, snapshot) = (Arc::new(SimulatedFileSystem::new()), create_blob_snapshot());
    let (wal, _writer, _) = zinc_flux_storage::open(disk.clone(), StorageConfig::new(0, 0))
        .expect("an empty disk opens");
    (wal.get_blob_store().write_blobs(&snapshot.blobs)).expect("the disk has no fault");
    let pack_file = (disk.read_file("blobs-00000000.pack")).expect("the pack exists");
    [
        snapshot.pack().expect("the pack is intact").into(),
        pack_file,
    ]
});

fn build_log_sample() -> Vec<u8> {
    let (mut wal, ..) = zinc_flux_storage::open(
        Arc::new(SimulatedFileSystem::new()),
        StorageConfig::new(0, 0),
    )
    .expect("an empty disk opens");
    let create_snapshot = |index| GroupSnapshot {
        term: 1,
        index,
        header: "header".into(),
        state: bytes::Bytes::from("data").into(),
    };
    wal.set_node_value(0, "value".into());
    wal.set_metadata(0, "metadata".into());
    wal.install_snapshot(0, create_snapshot(1));
    wal.append_entry(0, 1, 2, 0, b"entry");
    wal.begin_checkpoint(0, create_snapshot(2), &[]);
    wal.append_entry(0, 1, 3, 0, b"entry");
    // A replay without a store discards this group.
    let snapshot = GroupSnapshot {
        state: create_blob_snapshot(),
        ..create_snapshot(1)
    };
    wal.install_snapshot(1, snapshot);
    wal.take_batch()
        .expect("the batch is not empty")
        .get_payload()
        .to_vec()
}
