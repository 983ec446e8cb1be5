//! Divides the changes of a node's groups into reports that continue each other.
//!
//! Invariant: a report holds every change since the one that it names as its base, or else those
//! groups stay queued. A leader of the directory that lacks the base asks for all groups again.

use zinc_flux_replication::{GroupId, GroupSet};

use crate::message::peer::ReportPosition;

/// What follows from the directory's answer to a report.
pub(in crate::control) enum ReportProgress {
    /// The pass has ended, so the answer has the directives.
    Done,
    HasNextPage,
    /// The directory has refused even a report that starts anew.
    Refused,
}

#[derive(Default)]
pub(in crate::control) struct ReportStream {
    last_position: ReportPosition,
    /// The latest report that the directory has accepted, or 0 if the next one starts anew.
    accepted_number: u64,
    /// Whether the directory has received every group since that start.
    is_complete: bool,
    /// The rest of the current pass. Later changes wait for the next one, so that every pass ends.
    pass_groups: GroupSet,
    pub queued_groups: GroupSet,
    /// The groups of the unanswered report.
    sent_groups: Vec<GroupId>,
}

impl ReportStream {
    /// Returns the position and the at most `max_count` groups of the next report. `listed_groups`
    /// are those that a directory without any report must learn of.
    pub fn begin_report(
        &mut self,
        listed_groups: &GroupSet,
        max_count: usize,
    ) -> (ReportPosition, Vec<GroupId>) {
        self.pass_groups.extend(self.sent_groups.drain(..));
        if self.accepted_number == 0 {
            self.queued_groups |= listed_groups;
        }
        if self.accepted_number == 0
            || self.pass_groups.is_empty()
            || self.pass_groups.len() + self.queued_groups.len() <= max_count
        {
            self.pass_groups |= &std::mem::take(&mut self.queued_groups);
        }
        (self.sent_groups)
            .extend(std::iter::from_fn(|| self.pass_groups.pop_last()).take(max_count));
        let ends_pass = self.pass_groups.is_empty();
        self.last_position = ReportPosition {
            number: self.last_position.number + 1,
            base_number: self.accepted_number,
            ends_pass,
            is_complete: self.is_complete || ends_pass,
        };
        (self.last_position, self.sent_groups.clone())
    }

    /// Takes the directory's answer to the latest report.
    pub fn finish_report(&mut self, is_accepted: bool) -> ReportProgress {
        let position = self.last_position;
        self.sent_groups.clear();
        self.accepted_number = position.number * u64::from(is_accepted);
        self.is_complete = position.is_complete && is_accepted;
        match is_accepted {
            true if position.ends_pass => ReportProgress::Done,
            false if position.base_number == 0 => ReportProgress::Refused,
            _ => ReportProgress::HasNextPage,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::message::peer::ReportContinuity;

    /// The values that one leader of the directory holds, and the number of its latest report.
    #[derive(Default)]
    struct Receiver {
        values: BTreeMap<GroupId, u32>,
        number: Option<u64>,
    }

    impl Receiver {
        fn receive_report(&mut self, position: ReportPosition, values: &[(GroupId, u32)]) -> bool {
            match position.find_continuity(self.number) {
                ReportContinuity::Repeats => return true,
                ReportContinuity::HasGap => {
                    *self = Self::default();
                    return false;
                }
                ReportContinuity::Starts => self.values.clear(),
                ReportContinuity::Continues => {}
            }
            self.number = Some(position.number);
            self.values.extend(values.iter().copied());
            true
        }
    }

    #[test]
    fn receivers_converge_despite_loss_delay_and_changes_of_leader() {
        for seed in 0..300 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut stream, mut values) = (ReportStream::default(), BTreeMap::new());
            let mut receivers = [Receiver::default(), Receiver::default()];
            let mut delayed_reports = Vec::new();
            let mut leader = 0;
            for step in 0..140 {
                let has_faults = step < 100;
                for _ in 0..random.u32(..6) * u32::from(has_faults) {
                    let group = GroupId(random.u32(..20));
                    values.insert(group, random.u32(..));
                    stream.queued_groups.insert(group);
                }
                let (position, groups) = stream.begin_report(&values.keys().copied().collect(), 4);
                let report = Vec::from_iter(groups.iter().map(|group| (*group, values[group])));
                let fault = if has_faults { random.u32(..10) } else { 9 };
                leader ^= usize::from(fault == 0);
                if fault == 1
                    && let Some((position, report)) = delayed_reports.pop()
                {
                    let report: Vec<_> = report;
                    receivers[random.usize(..2)].receive_report(position, &report);
                }
                if fault != 2 {
                    let is_accepted = receivers[leader].receive_report(position, &report);
                    if fault != 3 {
                        stream.finish_report(is_accepted);
                    }
                }
                let index = random.usize(..=delayed_reports.len());
                delayed_reports.insert(index, (position, report));
            }
            assert_eq!(receivers[leader].values, values, "seed {seed}");
        }
    }
}
