//! Decides which placement rounds a large world can skip, because a round visits every region.
//!
//! Invariant: a round runs every second while anything that placement reads changes or is pending.
//! Afterwards the interval is half the time since the last change, so a timer of placement is late by
//! at most half its length.

use std::time::Duration;

use zinc_flux_replication::LogId;

use crate::control::observations::Observations;
use crate::message::ClusterView;

const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(30);
/// No node with shorter delays is slow, unless regions tick at over 120 Hz.
const MIN_SUSPECT_DELAY: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct RoundPacer {
    change_time: Duration,
    round_time: Duration,
    view_version: LogId,
}

impl RoundPacer {
    /// Returns whether the round of this second runs.
    pub fn poll_round(&mut self, view: &ClusterView, observations: &mut Observations) -> bool {
        let (now, has_fast_regions) = (observations.now, observations.has_fast_regions());
        let has_changes = observations.take_changes()
            | (std::mem::replace(&mut self.view_version, view.version) != view.version);
        let is_suspect = |(node, _)| {
            observations.get_live_report(node).is_none_or(|report| {
                let delays = [report.delays.tick, report.delays.timer, report.delays.sync];
                has_fast_regions
                    && (delays.iter().flatten()).any(|delay| delay.sustained >= MIN_SUSPECT_DELAY)
            })
        };
        if has_changes
            || observations.has_unsettled_groups()
            || !view.move_sources.is_empty()
            || view.iter_members().any(is_suspect)
        {
            self.change_time = now;
        }
        let interval = ((now - self.change_time) / 2).min(MAX_ROUND_INTERVAL);
        let is_due = now >= self.round_time + interval;
        if is_due {
            self.round_time = now;
        }
        is_due
    }
}
