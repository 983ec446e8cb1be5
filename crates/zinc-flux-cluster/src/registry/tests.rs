//! Shard states and forwarding records that only an upgrade or a long history produces.

use std::collections::BTreeSet;

use zinc_flux_ledger::{
    AccountId, AccountPointer, AccountPresence, AccountTrace, CutMarker, KnownAccount, RegionId,
};
use zinc_flux_replication::LogId;

use super::closed_duplicates::ClosedDuplicateFinder;
use super::scan::Page;
use super::search::{Search, SearchResult, Step};
use super::state::{ShardCommand, ShardState};
use crate::message::{Claim, ShardAnswer, ShardId, ShardRequest};

const ACCOUNT: AccountId = AccountId(42);
const REGION: RegionId = RegionId(3);
const LOG_ID: LogId = LogId { term: 1, index: 1 };

/// Returns a complete shard whose entry of [`ACCOUNT`] has `version`, after another account's closure.
fn build_shard(version: u64) -> ShardState {
    let (mut state, reset_id) = (ShardState::new(1), LOG_ID);
    let pointers = vec![
        (
            ACCOUNT,
            AccountPointer {
                region: REGION,
                version,
            },
        ),
        (AccountId(7), AccountPointer::for_closure(100)),
    ];
    for command in [
        ShardCommand::Initialize,
        ShardCommand::Merge { reset_id, pointers },
        ShardCommand::FinishScan {
            reset_id,
            has_suspects: false,
            suspect_ids: BTreeSet::new(),
            duplicate_ids: Vec::new(),
        },
    ] {
        state.apply_command(LOG_ID, command);
    }
    state
}

fn claim_account(state: &mut ShardState, account: AccountId) -> Option<Vec<ShardAnswer>> {
    let claim = Claim {
        account,
        region: REGION,
        revoked_grant: None,
    };
    state.apply_command(LOG_ID, ShardCommand::Claim(vec![claim]))
}

/// Runs a search whose path ends as in `end_path`, applies its repair, and then claims the ID.
fn claim_after_repair(version: u64, end_path: fn(&mut Search) -> Step) -> Option<Vec<ShardAnswer>> {
    let (mut state, mut search) = (build_shard(version), Search::for_lookup(ACCOUNT));
    search.handle_answer(ShardId(0), state.find_account(ACCOUNT));
    end_path(&mut search);
    let step = search.handle_answer(ShardId(0), state.find_account(ACCOUNT));
    let Step::Finish(SearchResult::Dangling(entry)) = step else {
        panic!("the entry is not dangling");
    };
    let command = match search.build_repair_request(entry) {
        ShardRequest::Reset(condition) => ShardCommand::Reset(condition),
        ShardRequest::Rebuild(account, entry) => ShardCommand::Rebuild(account, entry),
        request => panic!("{request:?} is no repair"),
    };
    state.apply_command(LOG_ID, command);
    claim_account(&mut state, ACCOUNT)
}

#[test]
fn dangling_entry_frees_its_id_only_if_its_version_is_ordered() {
    let end_path = |search: &mut Search| search.handle_trace(REGION, AccountTrace::Unknown);
    assert_eq!(claim_after_repair(0, end_path), None);
    assert_eq!(claim_after_repair(1, end_path), None);
    let grant = ShardAnswer::Granted(LOG_ID, 100, CutMarker::default());
    assert_eq!(claim_after_repair(2, end_path), Some(vec![grant]));
}

#[test]
fn entry_of_a_removed_region_without_a_known_heir_does_not_free_its_id() {
    assert_eq!(
        claim_after_repair(2, |search| search.handle_removed_region(REGION)),
        None
    );
}

#[test]
fn shard_of_format_2_needs_one_rebuild() {
    // One complete shard without entries, whose reset is `LOG_ID`.
    let data = bytes::Bytes::from_static(&[1, 1, 1, 1, 1, 0, 0, 0, 0, 0]);
    let mut state = ShardState::decode_snapshot(data.into()).unwrap();
    assert_eq!((state.reset_id, state.is_complete), (Some(LOG_ID), true));
    assert_eq!(state.find_valid_reset(LOG_ID.term), None);
    for (command, expected) in [
        (ShardCommand::Reset(None), None),
        (ShardCommand::Initialize, Some(LOG_ID)),
    ] {
        state.apply_command(LOG_ID, command);
        state = ShardState::decode_snapshot(state.encode_snapshot()).unwrap();
        assert_eq!(state.find_valid_reset(LOG_ID.term), expected);
    }
}

#[test]
fn grant_has_the_latest_marker_after_a_snapshot() {
    let mut state = build_shard(2);
    let markers = [5, 4].map(|epoch| CutMarker {
        epoch,
        retains_state: true,
    });
    for marker in markers {
        state.apply_command(LOG_ID, ShardCommand::AdvanceMarker(marker));
    }
    state = ShardState::decode_snapshot(state.encode_snapshot()).unwrap();
    let grant = ShardAnswer::Granted(LOG_ID, 100, markers[0]);
    assert_eq!(claim_account(&mut state, AccountId(7)), Some(vec![grant]));
}

#[test]
fn duplicate_is_forgotten_only_after_a_scan_without_evidence_of_a_copy() {
    use AccountPresence::{Closed, Delivered, Held, InParcel};
    let mut finder = ClosedDuplicateFinder::default();
    for (presence, version, is_reported, is_forgotten) in [
        (Held, 5, false, false),
        (InParcel, 5, false, false),
        (Delivered, 5, false, false),
        (Delivered, 9, false, false),
        (Delivered, 9, true, false),
        (Delivered, 9, false, true),
        (Closed, 12, false, true),
    ] {
        finder.begin_scan([ACCOUNT].into());
        if is_reported {
            finder.record_report(&[(
                ACCOUNT,
                AccountPointer {
                    region: REGION,
                    version,
                },
            )]);
        }
        finder.record_page(&Page {
            region: REGION,
            accounts: vec![KnownAccount {
                account: ACCOUNT,
                version,
                presence,
                arrival_version: None,
            }],
            marker: CutMarker::default(),
        });
        assert_eq!(
            finder.finish_scan().0 == [ACCOUNT],
            is_forgotten,
            "{presence:?}, version {version}"
        );
    }
}
