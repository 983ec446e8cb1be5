//! An exhaustive check of a small model of rejoin, demotion, restoration, release and moves.
//!
//! Within the fault model, no commit is lost, no term has two leaders, and a group whose nodes all
//! run needs no operator. Each mutant must violate one of these. `--nocapture` prints the traces.

mod rules;
mod search;
mod state;

use rules::{Action, Model, Mutant};
use search::{Violation, search_states};

const FIXED_VOTERS: Model = Model {
    voter_sets: &[0b111],
    max_term: 3,
    max_restart_count: 2,
    has_data_entry: true,
    mutant: None,
};
const DEMOTION: Model = Model {
    voter_sets: &[0b111, 0b011],
    max_term: 2,
    has_data_entry: false,
    ..FIXED_VOTERS
};
const PROMOTION: Model = Model {
    voter_sets: &[0b011, 0b111],
    ..DEMOTION
};
const REPLACEMENT: Model = Model {
    voter_sets: &[0b0111, 0b1110],
    max_term: 2,
    max_restart_count: 1,
    has_data_entry: false,
    mutant: None,
};
const REPLACEMENT_OF_DEMOTED_VOTER: Model = Model {
    voter_sets: &[0b0011, 0b1110],
    ..REPLACEMENT
};
const MOVE_OF_TWO_VOTERS: Model = Model {
    voter_sets: &[0b00111, 0b11010],
    ..REPLACEMENT
};

#[track_caller]
fn check_model(model: Model, expected_actions: &[Action]) {
    let result = search_states(&model);
    println!(
        "{:?}: state_count is {}",
        model.voter_sets, result.state_count
    );
    assert_eq!(result.violation, None, "{:?}", result.trace);
    let common_actions = [
        Action::Commit,
        Action::Elect,
        Action::RollBack,
        Action::Rejoin,
        Action::Release,
    ];
    for action in common_actions.iter().chain(expected_actions) {
        assert!(result.actions.contains(action), "{action:?} never occurs");
    }
}

#[track_caller]
fn check_mutant(model: Model, mutant: Mutant, expected_violation: Violation) {
    let result = search_states(&Model {
        mutant: Some(mutant),
        ..model
    });
    println!(
        "{mutant:?}: {:?} after {:?}",
        result.violation, result.trace
    );
    assert_eq!(result.violation, Some(expected_violation), "{mutant:?}");
}

#[test]
fn three_voters_are_safe_and_heal() {
    check_model(FIXED_VOTERS, &[]);
}

#[test]
fn demotion_is_safe_and_heals() {
    check_model(DEMOTION, &[Action::Restore]);
}

#[test]
fn promotion_is_safe_and_heals() {
    check_model(PROMOTION, &[Action::Restore]);
}

#[test]
fn replacement_is_safe_and_heals() {
    check_model(REPLACEMENT, &[Action::ApplyConfiguration]);
}

#[test]
fn replacement_of_a_demoted_voter_is_safe_and_heals() {
    check_model(REPLACEMENT_OF_DEMOTED_VOTER, &[Action::Restore]);
}

#[test]
#[ignore = "it visits 5 million states"]
fn move_of_two_voters_is_safe_and_heals() {
    check_model(MOVE_OF_TWO_VOTERS, &[Action::ApplyConfiguration]);
}

#[test]
fn weaker_rejoins_lose_a_commit() {
    for mutant in [Mutant::NoLogFloor, Mutant::RejoinSkipsSilentVoter] {
        check_mutant(FIXED_VOTERS, mutant, Violation::LostCommit);
    }
}

#[test]
fn weaker_releases_lose_a_commit() {
    check_mutant(
        FIXED_VOTERS,
        Mutant::ReleaseFromSilentVoter,
        Violation::LostCommit,
    );
    for mutant in [
        Mutant::ReleaseAsksOnlyVoters,
        Mutant::ReleaseAsksCurrentPlacement,
        Mutant::ReleaseOmitsLongestLog,
        Mutant::ReleaseReadsDirectoryFirst,
    ] {
        check_mutant(REPLACEMENT, mutant, Violation::LostCommit);
    }
}

#[test]
fn group_is_blocked_without_the_release_or_the_restoration() {
    check_mutant(FIXED_VOTERS, Mutant::NoRelease, Violation::Blocked);
    check_mutant(DEMOTION, Mutant::NoRestoration, Violation::Blocked);
}
