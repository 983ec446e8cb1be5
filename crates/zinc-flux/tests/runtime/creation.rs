//! `create_world` with invalid contents.

use std::sync::Arc;

use zinc_flux::cluster::control::WorldPlan;
use zinc_flux::limits::MAX_STATE_VALUE_BYTES;
use zinc_flux::world::{CellLayout, GridLayout, Topology, WorldDefinition};
use zinc_flux::*;

use crate::support::TIMEOUT;

const ACCOUNT: AccountId = AccountId(42);

fn start_empty_node() -> Node {
    let config = NodeConfig::new(generate_world_id(), NodeId(0), "unused");
    let environment = Environment {
        file_system: Arc::new(storage::SimulatedFileSystem::default()),
        ..Environment::new(&config.data_dir)
    };
    Node::start_with_environment(config, environment).unwrap()
}

/// Creates two regions, with a copy of `account` in each of `regions`.
fn create_world(node: &Node, regions: &[u32], account: &Account) -> Result<(), CreateWorldError> {
    let grid = GridLayout {
        topology: Topology::Grid,
        column_count: 2,
        row_count: 1,
        cells: CellLayout::Rectangle {
            width: 2,
            height: 2,
        },
    };
    let (quantities, tick_rate) = (
        vec![QuantityDefinition::new("ore")],
        TickRate::from_hz(1.0).unwrap(),
    );
    let plan = WorldPlan {
        definition: WorldDefinition::generate("test", quantities, &grid, tick_rate).unwrap(),
        node_count: 1,
        initial_leaders: Vec::new(),
        input_checksum: 0,
    };
    let build_contents = |definition: &RegionDefinition| {
        let entry = (regions.contains(&definition.id.0)).then(|| (ACCOUNT, account.clone()));
        RegionContents {
            accounts: entry.into_iter().collect(),
            ..RegionContents::default()
        }
    };
    node.create_world(plan, build_contents, TIMEOUT)
}

#[test]
fn duplicate_account_is_refused_each_time_and_creates_no_region() {
    let (node, account) = (start_empty_node(), Account::default());
    for _ in 0..2 {
        let error = create_world(&node, &[0, 1], &account).unwrap_err();
        assert!(
            error
                .to_string()
                .ends_with("account 42 is also in region 0"),
            "{error}"
        );
    }
    create_world(&node, &[1], &account).unwrap();
    let request = Request::Region(RegionId(0), RegionRequest::ReadAccount(ACCOUNT));
    let mut lookup = None;
    crate::support::wait_until(|| {
        if let Ok(Response::Region(RegionResponse::Account(response))) =
            node.execute_request(request.clone())
        {
            lookup = Some(response);
        }
        lookup.is_some()
    });
    assert_eq!(
        lookup,
        Some(AccountLookup::Moved {
            to_region: RegionId(1)
        })
    );
}

#[test]
fn contents_beyond_the_limits_are_refused() {
    let entry = StateEntry {
        version: 1,
        value: vec![0; MAX_STATE_VALUE_BYTES + 1].into(),
    };
    let account = Account {
        state: [("map".to_owned(), entry)].into(),
        ..Account::default()
    };
    let error = create_world(&start_empty_node(), &[1], &account).unwrap_err();
    assert!(
        error.to_string().contains("the bytes of a state value"),
        "{error}"
    );
}
