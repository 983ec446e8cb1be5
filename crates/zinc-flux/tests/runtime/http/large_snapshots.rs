//! The upload and the download of a region near its size limits.

use bytes::Bytes;
use zinc_flux::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux::{
    Account, AccountId, QuantityDefinition, QuantityId, RegionContents, RegionState, StateEntry,
    TickRate,
};
use zinc_flux_client::api::WorldPlan;

use super::*;

const QUANTITY_COUNT: u16 = 16;
const CELL_COUNT: u32 = 1 << 20;
/// No encoding shortens this value.
const BALANCE: u64 = u64::MAX;
/// These values and their differences take 64 bits each.
const CELL_PAIR: [u64; 2] = [1 << 62, 1 << 63];

fn build_definition() -> WorldDefinition {
    let grid = GridLayout {
        topology: Topology::Grid,
        column_count: 1,
        row_count: 1,
        cells: CellLayout::Uniform {
            cell_count: CELL_COUNT,
            cells_per_border: 1,
        },
    };
    let quantities = (0..QUANTITY_COUNT).map(|id| QuantityDefinition::new(format!("ore_{id}")));
    let tick_rate = TickRate::from_hz(1.0).unwrap();
    WorldDefinition::generate("large", quantities.collect(), &grid, tick_rate).unwrap()
}

fn build_snapshot(definition: &WorldDefinition) -> Bytes {
    let account = Account {
        balances: (0..QUANTITY_COUNT)
            .map(|id| (QuantityId(id), BALANCE))
            .collect(),
        ..Account::default()
    };
    let entry = StateEntry {
        version: 1,
        value: vec![7; 64_000].into(),
    };
    let contents = RegionContents {
        columns: vec![CELL_PAIR.repeat(CELL_COUNT as usize / 2); QUANTITY_COUNT.into()],
        accounts: (0..400_000)
            .map(|id| (AccountId(id), account.clone()))
            .collect(),
        state: (0..1000)
            .map(|key| (key.to_string(), entry.clone()))
            .collect(),
    };
    let region = definition.iter_region_definitions().next().unwrap();
    RegionState::new(&region, contents)
        .unwrap()
        .encode_snapshot()
        .into()
}

#[tokio::test]
async fn snapshot_above_256_mib_is_restored_and_downloaded_unchanged() {
    let definition = build_definition();
    let snapshot = build_snapshot(&definition);
    assert!(
        snapshot.len() > 256 << 20,
        "the snapshot has {} bytes",
        snapshot.len()
    );

    let cluster = HttpCluster::start_without_world(1, |_| ());
    let plan = WorldPlan {
        definition,
        node_count: 1,
        initial_leaders: Vec::new(),
        input_checksum: 0,
    };
    cluster.client.begin_world(&plan).await.unwrap();
    cluster
        .client
        .create_region(0, snapshot.clone())
        .await
        .unwrap();
    wait_until(|| cluster.nodes[0].get_cluster_view().is_running());

    let epoch = cluster.client.run_audit(true).await.unwrap().epoch;
    let download = cluster.client.read_cut_snapshot(0, epoch).await.unwrap();
    let [downloaded, uploaded] = [download, snapshot].map(|snapshot| {
        let mut state = RegionState::decode_snapshot(&snapshot).unwrap();
        state.reset_for_restore();
        state.encode_snapshot()
    });
    assert!(downloaded == uploaded, "the snapshots differ");
}
