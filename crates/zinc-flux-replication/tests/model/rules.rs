//! The steps of a group, its directory and its faults.
//!
//! A paused, slow or partitioned node is one that takes no step. Elections, commits and the reads of
//! a rejoin are atomic; the random schedules of `tests/groups` cover their messages and the fencing.

use crate::state::{NodeSet, Phase, Release, Replica, State, iter_nodes, iter_subsets};

/// A deliberate change of one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mutant {
    NoLogFloor,
    RejoinSkipsSilentVoter,
    NoRelease,
    NoRestoration,
    ReleaseFromSilentVoter,
    ReleaseAsksOnlyVoters,
    ReleaseAsksCurrentPlacement,
    ReleaseReadsDirectoryFirst,
    ReleaseOmitsLongestLog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    Append,
    Replicate,
    Commit,
    ApplyConfiguration,
    Elect,
    Place,
    PlaceBack,
    Restart,
    RollBack,
    EmptyDisk,
    Rejoin,
    Release,
    Restore,
}

/// Receives an action, the node that it concerns, and the resulting state.
pub type Visitor<'a> = &'a mut dyn FnMut(Action, usize, State);

#[derive(Clone, Copy)]
pub struct Model {
    /// The sets of voters through which the group passes, each reached by a joint configuration.
    pub voter_sets: &'static [NodeSet],
    pub max_term: u8,
    pub max_restart_count: u8,
    /// Whether the first leader may append an entry that is no configuration.
    pub has_data_entry: bool,
    pub mutant: Option<Mutant>,
}

impl Model {
    pub fn build_initial_state(&self) -> State {
        let mut state = State::default();
        iter_nodes(self.get_nodes()).for_each(|node| state.replicas[node].term = 1);
        state.replicas[0].phase = Phase::Leading;
        state
    }

    fn has_mutant(&self, mutant: Mutant) -> bool {
        self.mutant == Some(mutant)
    }

    fn get_nodes(&self) -> NodeSet {
        merge_sets(self.voter_sets)
    }

    /// Returns the outgoing and the incoming voters after `count` configurations. They differ if it is odd.
    fn get_configuration(&self, count: u8) -> [NodeSet; 2] {
        [count / 2, count.div_ceil(2)].map(|index| self.voter_sets[usize::from(index)])
    }

    fn is_quorum(&self, count: u8, nodes: NodeSet) -> bool {
        let sets = self.get_configuration(count);
        (sets.iter()).all(|set| 2 * (set & nodes).count_ones() > set.count_ones())
    }

    /// Returns the voters of the applied and of the last configuration of `replica`.
    fn get_possible_voters(&self, replica: &Replica) -> NodeSet {
        let counts = [replica.applied_count, replica.log.count_configurations()];
        merge_sets(
            counts
                .map(|count| self.get_configuration(count))
                .as_flattened(),
        )
    }

    pub fn visit_successors(&self, state: &State, visit: Visitor) {
        self.visit_directory_steps(state, visit);
        for node in iter_nodes(self.get_nodes()) {
            match state.replicas[node].phase {
                Phase::Leading => self.visit_leader_steps(state, node, visit),
                Phase::Probing(_) => self.visit_release_steps(state, node, visit),
                _ => {}
            }
            self.visit_healing_steps(state, node, visit);
            self.visit_elections(state, node, visit);
            self.visit_faults(state, node, visit);
        }
    }

    fn visit_directory_steps(&self, state: &State, visit: Visitor) {
        let mut next = *state;
        if usize::from(state.placement_index) + 1 < self.voter_sets.len() {
            next.placement_index += 1;
            visit(Action::Place, 0, next);
        } else if self.has_mutant(Mutant::ReleaseAsksCurrentPlacement) {
            next.is_placed_back = true;
            visit(Action::PlaceBack, 0, next);
        }
    }

    fn visit_leader_steps(&self, state: &State, node: usize, visit: Visitor) {
        let leader = state.replicas[node];
        let (log, count) = (leader.log, leader.log.count_configurations());
        let has_current_commit = leader.term == 1 || state.history.get_last_id().0 >= leader.term;
        let can_change = count == leader.applied_count
            && count < 2 * state.placement_index
            && has_current_commit;
        let can_write = self.has_data_entry && leader.term == 1 && log.length == count;
        for (is_enabled, is_configuration) in [(can_change, true), (can_write, false)] {
            if is_enabled {
                let mut next = *state;
                next.replicas[node].log = log.append_entry(leader.term, is_configuration);
                visit(Action::Append, node, next);
            }
        }
        // A node gets a replica only after the directory has named it.
        for follower in iter_nodes(self.get_placed_nodes(state) & !(1 << node)) {
            let replica = state.replicas[follower];
            // A snapshot holds the leader's applied configuration.
            let min_count = leader.applied_count * u8::from(replica.awaits_snapshot);
            let mut prefixes = (1..=log.length)
                .map(|length| log.get_prefix(length))
                .filter(|prefix| prefix.count_configurations() >= min_count);
            if replica.processes_messages()
                && replica.term <= leader.term
                && let Some(prefix) = prefixes.find(|prefix| !prefix.is_prefix_of(&replica.log))
            {
                let mut next = *state;
                next.replicas[follower] = Replica {
                    log: prefix,
                    term: leader.term,
                    applied_count: (replica.applied_count.max(min_count))
                        .max(prefix.count_configurations().saturating_sub(1)),
                    phase: end_leadership(replica.phase),
                    ..Replica::default()
                };
                next.finish_rejoin(follower);
                visit(Action::Replicate, follower, next);
            }
        }
        for prefix in (1..=log.length).map(|length| log.get_prefix(length)) {
            let holders = state.select_nodes(|replica| {
                replica.processes_messages()
                    && replica.term == leader.term
                    && prefix.is_prefix_of(&replica.log)
            });
            if prefix.get_last_id().0 == leader.term
                && !prefix.is_prefix_of(&state.history)
                && self.is_quorum(leader.applied_count, holders)
            {
                let mut next = *state;
                (next.history, next.has_lost_commit) =
                    (prefix, !state.history.is_prefix_of(&prefix));
                next.replicas[node].applied_count =
                    prefix.count_configurations().max(leader.applied_count);
                visit(Action::Commit, node, next);
            }
        }
    }

    fn get_placed_nodes(&self, state: &State) -> NodeSet {
        merge_sets(&self.voter_sets[..=usize::from(state.placement_index)])
    }

    /// Returns the nodes that would vote for `candidate` in a high enough term.
    fn find_supporters(&self, state: &State, candidate: usize) -> NodeSet {
        let replica = &state.replicas[candidate];
        let supporters =
            state.select_nodes(|voter| voter.supports_candidate(replica.log.get_last_id()));
        let voters = supporters & merge_sets(&self.get_configuration(replica.applied_count));
        voters * u8::from(voters & (1 << candidate) != 0 && replica.holds_state())
    }

    fn visit_elections(&self, state: &State, node: usize, visit: Visitor) {
        let candidate = state.replicas[node];
        for term in candidate.term + 1..=self.max_term {
            let supporters =
                self.find_supporters(state, node) & state.select_nodes(|voter| voter.term < term);
            for voters in iter_subsets(supporters) {
                if voters & (1 << node) != 0 && self.is_quorum(candidate.applied_count, voters) {
                    let mut next = *state;
                    for voter in iter_nodes(voters) {
                        let replica = &mut next.replicas[voter];
                        (replica.term, replica.phase) = (term, end_leadership(replica.phase));
                    }
                    next.finish_rejoin(node);
                    next.replicas[node].log = candidate.log.append_entry(term, false);
                    next.replicas[node].phase = Phase::Leading;
                    visit(Action::Elect, node, next);
                }
            }
        }
    }

    /// Visits the steps of `node` that need no operator and change no log.
    fn visit_healing_steps(&self, state: &State, node: usize, visit: Visitor) {
        let replica = state.replicas[node];
        if replica
            .log
            .get_configuration_prefix()
            .is_prefix_of(&state.history)
            && replica.applied_count < replica.log.count_configurations()
        {
            let mut next = *state;
            next.replicas[node].applied_count = replica.log.count_configurations();
            visit(Action::ApplyConfiguration, node, next);
        }
        let present_nodes = self.get_nodes() & state.select_nodes(Replica::holds_state);
        for read_nodes in iter_subsets(present_nodes) {
            let step = match replica.phase {
                Phase::Probing(release) if read_nodes & (1 << node) != 0 => {
                    Some((Action::Rejoin, release))
                }
                Phase::Missing
                    if iter_nodes(read_nodes)
                        .any(|other| self.restores_voter(state, other, node)) =>
                {
                    Some((Action::Restore, Release::default()))
                }
                _ => None,
            };
            if let Some((action, release)) = step
                && let Some(next) = self.finish_probe(state, node, read_nodes, release)
            {
                visit(action, node, next);
            }
        }
    }

    /// Whether the voter on `node` has no quorum without `missing_node`, and so restores its voter.
    fn restores_voter(&self, state: &State, node: usize, missing_node: usize) -> bool {
        let replica = &state.replicas[node];
        replica.has_rejoined()
            && merge_sets(&self.get_configuration(replica.applied_count)) & (1 << node) != 0
            && !self.is_quorum(replica.applied_count, !(1 << missing_node))
            && !self.has_mutant(Mutant::NoRestoration)
    }

    /// Returns the state after `node` has read `read_nodes`, if they include every required voter.
    fn finish_probe(
        &self,
        state: &State,
        node: usize,
        read_nodes: NodeSet,
        release: Release,
    ) -> Option<State> {
        let newest = &state.replicas[state.find_newest_node(read_nodes)];
        let voters = self.get_possible_voters(newest) & !release.lost_nodes & !(1 << node);
        if ((voters | release.required_nodes) & !read_nodes).count_ones()
            > self.has_mutant(Mutant::RejoinSkipsSilentVoter).into()
        {
            return None;
        }
        let floor_voters = match self.get_configuration(newest.log.count_configurations()) {
            _ if self.has_mutant(Mutant::NoLogFloor) => 0,
            [outgoing, incoming] if outgoing != incoming => voters & outgoing,
            _ => voters,
        };
        let iter_replicas =
            |nodes| iter_nodes(nodes & read_nodes).map(|other| &state.replicas[other]);
        let log_ids = iter_replicas(floor_voters).map(|replica| replica.log.get_last_id());
        let mut next = *state;
        let replica = &mut next.replicas[node];
        replica.awaits_snapshot |= replica.phase == Phase::Missing;
        replica.start_placement_index = 0;
        replica.term = iter_replicas(voters).fold(replica.term, |term, other| term.max(other.term));
        replica.phase = Phase::CatchingUp {
            log_floor: log_ids.max().unwrap_or_default(),
        };
        next.finish_rejoin(node);
        Some(next)
    }

    /// Returns the fewest nodes that the directory can name to a release of `replica`.
    fn read_holders(&self, state: &State, replica: &Replica) -> NodeSet {
        match self.mutant {
            Some(Mutant::ReleaseAsksOnlyVoters | Mutant::ReleaseFromSilentVoter) => 0,
            Some(Mutant::ReleaseReadsDirectoryFirst) => self.voter_sets[0],
            Some(Mutant::ReleaseAsksCurrentPlacement) if state.is_placed_back => self.voter_sets[0],
            Some(Mutant::ReleaseAsksCurrentPlacement) => {
                self.voter_sets[usize::from(state.placement_index)]
            }
            _ => merge_sets(&self.voter_sets[..=usize::from(replica.start_placement_index)]),
        }
    }

    fn visit_release_steps(&self, state: &State, node: usize, visit: Visitor) {
        let (mut next, holders) = (*state, self.read_holders(state, &state.replicas[node]));
        for other_nodes in iter_subsets(self.get_nodes() & !holders) {
            if let Some(release) = self.plan_release(state, other_nodes | holders | (1 << node)) {
                next.replicas[node].phase = Phase::Probing(release);
                visit(Action::Release, node, next);
            }
        }
    }

    /// Returns the release that the answers of `asked_nodes` permit.
    fn plan_release(&self, state: &State, asked_nodes: NodeSet) -> Option<Release> {
        let missing_nodes = state.select_nodes(|replica| !replica.holds_state());
        let newest_node = state.find_newest_node(asked_nodes & !missing_nodes);
        let newest = &state.replicas[newest_node];
        let lost_nodes = self.get_possible_voters(newest) & (missing_nodes | !asked_nodes);
        let counts = [newest.applied_count, newest.log.count_configurations()];
        // An operator's declaration stands for the answer of a node whose disk is destroyed.
        let is_permitted = lost_nodes != 0
            && (lost_nodes & !missing_nodes == 0
                || self.has_mutant(Mutant::ReleaseFromSilentVoter))
            && counts
                .iter()
                .all(|&count| !self.is_quorum(count, lost_nodes))
            && !self.has_mutant(Mutant::NoRelease);
        is_permitted.then_some(Release {
            lost_nodes,
            required_nodes: u8::from(!self.has_mutant(Mutant::ReleaseOmitsLongestLog))
                << newest_node,
        })
    }

    fn visit_faults(&self, state: &State, node: usize, visit: Visitor) {
        let replica = state.replicas[node];
        if replica.phase == Phase::Missing || self.get_placed_nodes(state) & (1 << node) == 0 {
            return;
        }
        // A lost disk counts until the group has left its node for good.
        let remaining_nodes =
            merge_sets(&self.voter_sets[usize::from(state.history.count_configurations() / 2)..]);
        let is_counted = |node: usize| remaining_nodes & (1 << node) != 0;
        let permits_fault = state.faulty_node.map(usize::from).is_none_or(|other| {
            other == node || (state.replicas[other].phase == Phase::Missing && !is_counted(other))
        });
        let mut next = *state;
        if state.emptied_count == 0 && (permits_fault || !is_counted(node)) {
            let mut next = next;
            next.emptied_count += 1;
            next.faulty_node = is_counted(node).then_some(node as u8).or(next.faulty_node);
            next.replicas[node] = Replica::create_missing();
            visit(Action::EmptyDisk, node, next);
        }
        if state.restart_count == self.max_restart_count {
            return;
        }
        next.restart_count += 1;
        if replica.awaits_snapshot {
            next.replicas[node] = Replica::create_missing();
            return visit(Action::Restart, node, next);
        }
        next.replicas[node].start_placement_index = state.placement_index;
        next.replicas[node].phase = Phase::Probing(Release::default());
        visit(Action::Restart, node, next);
        next.faulty_node = Some(node as u8);
        for log in (0..=replica.log.length)
            .filter(|_| permits_fault)
            .map(|length| replica.log.get_prefix(length))
        {
            let count = log.count_configurations();
            for term in log.get_last_id().0.max(1)..=replica.term {
                for applied_count in count.saturating_sub(1)..=count.min(replica.applied_count) {
                    let old = &mut next.replicas[node];
                    (old.log, old.term, old.applied_count) = (log, term, applied_count);
                    if (log, term) != (replica.log, replica.term) {
                        visit(Action::RollBack, node, next);
                    }
                }
            }
        }
    }

    /// Whether the group can elect a leader without an operator, once every node runs and answers.
    pub fn can_heal(&self, state: &State) -> bool {
        let (mut state, nodes) = (*state, self.get_nodes());
        // A rejoin, a configuration, another rejoin and a restoration can follow each other.
        for _ in 0..4 {
            for node in iter_nodes(nodes) {
                // A replica below its floor reads its peers again while it has no leader.
                let replica = &mut state.replicas[node];
                if replica.awaits_snapshot {
                    *replica = Replica::create_missing();
                } else if replica.holds_state() && !replica.has_rejoined() {
                    let release = self.plan_release(&state, nodes).unwrap_or_default();
                    state.replicas[node].phase = Phase::Probing(release);
                }
                // The last successor has read the most nodes.
                self.visit_healing_steps(&state.clone(), node, &mut |_, _, next| state = next);
            }
            if iter_nodes(nodes).any(|node| {
                self.is_quorum(
                    state.replicas[node].applied_count,
                    self.find_supporters(&state, node),
                )
            }) {
                return true;
            }
        }
        false
    }
}

fn merge_sets(sets: &[NodeSet]) -> NodeSet {
    sets.iter().fold(0, |nodes, set| nodes | set)
}

fn end_leadership(phase: Phase) -> Phase {
    if phase == Phase::Leading {
        Phase::Following
    } else {
        phase
    }
}
