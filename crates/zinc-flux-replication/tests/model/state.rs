//! The state of one modeled group. It is small and `Copy`, because the search stores millions.

pub const MAX_NODE_COUNT: usize = 5;
const MAX_LOG_LENGTH: usize = 7;

/// A bit mask of nodes.
pub type NodeSet = u8;
/// The term and the index of a log's last entry.
pub type LogId = (u8, u8);

pub fn iter_nodes(nodes: NodeSet) -> impl Iterator<Item = usize> + Clone {
    (0..MAX_NODE_COUNT).filter(move |node| nodes & (1 << node) != 0)
}

pub fn iter_subsets(nodes: NodeSet) -> impl Iterator<Item = NodeSet> {
    (0..=nodes).filter(move |subset| subset & !nodes == 0)
}

/// Each entry is twice its term, plus 1 if it holds the next configuration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    entries: [u8; MAX_LOG_LENGTH],
    pub length: u8,
}

impl Log {
    fn get_entries(&self) -> &[u8] {
        &self.entries[..usize::from(self.length)]
    }

    pub fn get_last_id(&self) -> LogId {
        (
            self.get_entries().last().map_or(0, |entry| entry / 2),
            self.length,
        )
    }

    pub fn append_entry(mut self, term: u8, is_configuration: bool) -> Self {
        self.entries[usize::from(self.length)] = 2 * term + u8::from(is_configuration);
        self.length += 1;
        self
    }

    pub fn get_prefix(mut self, length: u8) -> Self {
        self.entries[usize::from(length)..].fill(0);
        self.length = length;
        self
    }

    pub fn is_prefix_of(&self, other: &Self) -> bool {
        other.get_entries().starts_with(self.get_entries())
    }

    pub fn count_configurations(&self) -> u8 {
        self.get_entries().iter().map(|entry| entry % 2).sum()
    }

    /// Returns the prefix that ends with the last configuration.
    pub fn get_configuration_prefix(self) -> Self {
        let index = self.get_entries().iter().rposition(|entry| entry % 2 == 1);
        self.get_prefix(index.map_or(0, |index| index as u8 + 1))
    }
}

/// How a release changes the nodes that a rejoin reads. The default changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Release {
    pub lost_nodes: NodeSet,
    pub required_nodes: NodeSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    /// The node has lost its replica.
    Missing,
    /// The replica has not read the other voters.
    Probing(Release),
    CatchingUp {
        log_floor: LogId,
    },
    #[default]
    Following,
    Leading,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub log: Log,
    pub term: u8,
    /// The number of configurations that it knows to be committed. Only these decide its quorums.
    pub applied_count: u8,
    pub phase: Phase,
    /// Whether it was restored and has received no snapshot. It then votes, but answers no probe.
    pub awaits_snapshot: bool,
    /// While it probes, the `placement_index` at its start. A release reads the directory after that.
    pub start_placement_index: u8,
}

impl Replica {
    pub fn create_missing() -> Self {
        Self {
            term: 1,
            phase: Phase::Missing,
            ..Self::default()
        }
    }

    pub fn processes_messages(&self) -> bool {
        !matches!(self.phase, Phase::Missing | Phase::Probing(_))
    }

    pub fn holds_state(&self) -> bool {
        self.phase != Phase::Missing && !self.awaits_snapshot
    }

    pub fn has_rejoined(&self) -> bool {
        matches!(self.phase, Phase::Following | Phase::Leading)
    }

    pub fn supports_candidate(&self, log_id: LogId) -> bool {
        self.processes_messages()
            && self.log.get_last_id() <= log_id
            && !matches!(self.phase, Phase::CatchingUp { log_floor } if log_floor > log_id)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub replicas: [Replica; MAX_NODE_COUNT],
    /// The committed entries.
    pub history: Log,
    pub has_lost_commit: bool,
    /// The node whose disk fault counts against the fault model.
    pub faulty_node: Option<u8>,
    pub restart_count: u8,
    pub emptied_count: u8,
    /// The index of the last set of voters that the directory has placed.
    pub placement_index: u8,
    /// Whether the directory has since placed the group on its first nodes again.
    pub is_placed_back: bool,
}

impl State {
    pub fn select_nodes(&self, is_selected: impl Fn(&Replica) -> bool) -> NodeSet {
        let nodes = (0..MAX_NODE_COUNT).filter(|&node| is_selected(&self.replicas[node]));
        nodes.map(|node| 1 << node).sum()
    }

    /// Returns the node with the longest log among `nodes`, which must not be empty.
    pub fn find_newest_node(&self, nodes: NodeSet) -> usize {
        let get_rank = |&node: &usize| {
            let replica = &self.replicas[node];
            (replica.log.get_last_id(), replica.applied_count)
        };
        iter_nodes(nodes).max_by_key(get_rank).unwrap()
    }

    /// Ends the rejoin of `node` if its log has reached its floor, and with it the disk's fault.
    pub fn finish_rejoin(&mut self, node: usize) {
        let replica = &mut self.replicas[node];
        if matches!(replica.phase, Phase::CatchingUp { log_floor } if log_floor <= replica.log.get_last_id())
        {
            replica.phase = Phase::Following;
            self.faulty_node
                .take_if(|faulty| usize::from(*faulty) == node);
        }
    }
}
