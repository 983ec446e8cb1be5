//! Lengthens the replacement timeout while overload makes running nodes silent.
//!
//! A needless repair costs the CPU and the bandwidth whose shortage has caused it, so repairs would
//! sustain the overload. Invariant: the silence of one zone, or of fewer than three machines, changes
//! nothing, and the effect ends [`RETENTION`] after the silent nodes have reported again.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zinc_flux_replication::NodeId;

use crate::control::placement::REPLICA_COUNT;
use crate::message::ClusterView;

/// Exceeds the interval between two reports of a node.
const MIN_SILENCE: Duration = Duration::from_millis(1500);
const RETENTION: Duration = Duration::from_secs(30);
/// The timeout is this multiple of the silence that running nodes have had.
const SILENCE_MULTIPLE: u32 = 3;

/// The recent silences after which the same process has reported again.
#[derive(Default)]
pub(super) struct FalseAlarms {
    /// The boot ID and the silence of each node in the previous round.
    silences: FxHashMap<NodeId, (u64, Duration)>,
    /// When each silence ended, its node and its duration.
    alarms: VecDeque<(Duration, NodeId, Duration)>,
}

impl FalseAlarms {
    /// Takes the `silence` of the process `boot_id` of `node` in this round.
    pub fn record_silence(&mut self, now: Duration, node: NodeId, boot_id: u64, silence: Duration) {
        if let Some((previous_id, previous_silence)) =
            self.silences.insert(node, (boot_id, silence))
            && previous_id == boot_id
            && previous_silence >= MIN_SILENCE.max(silence)
        {
            self.alarms.push_back((now, node, previous_silence));
        }
    }

    /// Returns the least silence that shows a loss, or zero if the cluster is not overloaded.
    pub fn compute_timeout(&mut self, now: Duration, view: &ClusterView) -> Duration {
        while (self.alarms.pop_front_if(|alarm| now >= alarm.0 + RETENTION)).is_some() {}
        let mut silences = FxHashMap::<_, Duration>::default();
        let mut racks = FxHashSet::default();
        for (_, node, silence) in &self.alarms {
            if let Some(member) = view.members.get(node) {
                let longest = silences.entry(&member.descriptor.machine).or_default();
                *longest = (*longest).max(*silence);
                let descriptor = &member.descriptor;
                racks.insert(descriptor.rack.as_ref().unwrap_or(&descriptor.machine));
            }
        }
        let mut silences = Vec::from_iter(silences.into_values());
        silences.sort_unstable();
        let common_silence = silences.iter().nth_back(REPLICA_COUNT - 1);
        common_silence
            .filter(|_| racks.len() > 1)
            .map_or(Duration::ZERO, |&silence| silence * SILENCE_MULTIPLE)
    }
}
