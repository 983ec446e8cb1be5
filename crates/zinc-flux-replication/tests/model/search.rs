//! A breadth-first search of all reachable states.

use rustc_hash::FxHashSet;

use crate::rules::{Action, Model};
use crate::state::{Phase, State};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Violation {
    LostCommit,
    /// Ignored for a mutant, which must go on to lose a commit.
    TwoLeadersInOneTerm,
    /// Every node runs, and the group needs an operator.
    Blocked,
}

pub struct SearchResult {
    pub violation: Option<Violation>,
    /// The shortest path to `violation`.
    pub trace: Vec<(Action, u8)>,
    pub state_count: usize,
    /// The actions that have led to a new state.
    pub actions: FxHashSet<Action>,
}

fn find_violation(model: &Model, state: &State) -> Option<Violation> {
    let count_leaders = |term| {
        (state.select_nodes(|replica| replica.phase == Phase::Leading && replica.term == term))
            .count_ones()
    };
    if state.has_lost_commit {
        Some(Violation::LostCommit)
    } else if model.mutant.is_none() && (1..=model.max_term).any(|term| count_leaders(term) > 1) {
        Some(Violation::TwoLeadersInOneTerm)
    } else {
        (!model.can_heal(state)).then_some(Violation::Blocked)
    }
}

pub fn search_states(model: &Model) -> SearchResult {
    let initial_state = model.build_initial_state();
    let mut visited_states = FxHashSet::from_iter([initial_state]);
    // Each state, with the index of its predecessor and the step from there.
    let mut queue = vec![(initial_state, 0, (Action::Place, 0))];
    let (mut index, mut violation, mut actions) = (0, None, FxHashSet::default());
    while let Some(&(state, ..)) = queue.get(index) {
        violation = find_violation(model, &state);
        if violation.is_some() {
            break;
        }
        model.visit_successors(&state, &mut |action, node, next| {
            if visited_states.insert(next) {
                queue.push((next, index as u32, (action, node as u8)));
                actions.insert(action);
            }
        });
        index += 1;
    }
    let mut trace = Vec::new();
    while violation.is_some() && index > 0 {
        let (_, previous_index, step) = queue[index];
        trace.insert(0, step);
        index = previous_index as usize;
    }
    SearchResult {
        violation,
        trace,
        state_count: queue.len(),
        actions,
    }
}
