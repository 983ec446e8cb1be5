//! Checks that each link applies exactly a prefix of what its sender committed.
//!
//! Invariant checked: at every tick of a receiver and at both ends in every exported cut, the
//! cumulative amounts at sequence `s` equal the sum of the sender's effective sends up to `s`.

use std::collections::BTreeMap;

use zinc_flux_ledger::RegionId;

use super::Correctness;
use super::timeline::{Link, Tick, Timelines};
use crate::history::LaneDigest;

pub(super) fn check_transfers(timelines: &Timelines<'_>, result: &mut Correctness) {
    for region in timelines.plan.list_regions() {
        check_resolutions(timelines, region, result);
        let gaps = find_gaps(timelines, region);
        if !gaps.is_empty() && timelines.history.truncated_hosts.is_empty() {
            result.missing_observation_count += gaps.len() as u64;
            result.add_finding(format_args!(
                "region {region}: no host recorded ticks {gaps:?}"
            ));
        }
        for link in timelines.list_outbound_links(region) {
            let mut log = SendLog::new(timelines, link, &gaps, result);
            check_receiver_ticks(timelines, link, &mut log, result);
            check_cut_totals(timelines, link, &log, result);
        }
    }
}

/// Checks that what hosts were told about their commits is what happened.
fn check_resolutions(timelines: &Timelines<'_>, region: RegionId, result: &mut Correctness) {
    let count_transfers = |tick: &Tick<'_>| {
        let counts = tick
            .observation
            .links
            .iter()
            .map(|link| u64::from(link.transfer_count));
        counts.sum::<u64>().max(1)
    };
    let timeline = timelines.get_timeline(region);
    for tick in &timeline.discarded_ticks {
        if let Some((true, _)) = tick.resolution {
            result.lost_transfer_count += count_transfers(tick);
            let tick_number = tick.observation.tick_number;
            result.add_finding(format_args!(
                "region {region}: committed tick {tick_number} was rolled back"
            ));
        }
    }
    // Nothing continues from the last term, so its discarded ticks are not contradictions.
    let last_term = timeline
        .effective_ticks
        .last()
        .map(|tick| tick.observation.term);
    for tick in &timeline.effective_ticks {
        if matches!(tick.resolution, Some((false, _))) && Some(tick.observation.term) != last_term {
            result.duplicate_transfer_count += count_transfers(tick);
            let tick_number = tick.observation.tick_number;
            result.add_finding(format_args!(
                "region {region}: discarded tick {tick_number} took effect"
            ));
        }
    }
}

/// Returns the first tick number of each run of ticks that took effect but is not in the history.
fn find_gaps(timelines: &Timelines<'_>, region: RegionId) -> Vec<u64> {
    let mut gaps = Vec::new();
    let mut expected_number = 1;
    for tick in &timelines.get_timeline(region).effective_ticks {
        if tick.observation.tick_number > expected_number {
            gaps.push(expected_number);
        }
        expected_number = tick.observation.tick_number + 1;
    }
    let cuts = &timelines.history.get_region(region).cuts;
    if cuts.iter().any(|cut| cut.tick_number >= expected_number) {
        gaps.push(expected_number);
    }
    gaps
}

#[derive(Clone, Copy, Default)]
struct Prefix {
    sequence: u64,
    /// The number of gaps before this send.
    segment: usize,
    total: LaneDigest,
}

/// The cumulative effective sends of one link.
struct SendLog {
    prefixes: Vec<Prefix>,
    last_segment: usize,
    /// The amounts sent in the gaps before each segment, taken from its first applied state.
    segment_offsets: BTreeMap<usize, LaneDigest>,
}

impl SendLog {
    fn new(timelines: &Timelines<'_>, link: Link, gaps: &[u64], result: &mut Correctness) -> Self {
        let mut prefix = Prefix::default();
        let mut prefixes = vec![prefix];
        for tick in timelines.list_sends(link) {
            let end = link.get_sending_end(tick);
            if end.sent_sequence <= prefix.sequence {
                result.reordered_transfer_count += 1;
                result.add_finding(format_args!(
                    "{link}: sent sequence {} after {}",
                    end.sent_sequence, prefix.sequence
                ));
            }
            prefix = Prefix {
                sequence: end.sent_sequence,
                segment: gaps.partition_point(|&gap| gap < tick.observation.tick_number),
                total: prefix.total + end.sent,
            };
            prefixes.push(prefix);
        }
        Self {
            prefixes,
            last_segment: gaps.len(),
            segment_offsets: BTreeMap::from([(0, LaneDigest::default())]),
        }
    }

    /// Returns the sends up to `sequence`, or `None` if `sequence` may lie in a gap.
    fn find_prefix(&self, sequence: u64) -> Option<Prefix> {
        let count = self
            .prefixes
            .partition_point(|prefix| prefix.sequence <= sequence);
        let prefix = self.prefixes[count.saturating_sub(1)];
        let next_segment = self
            .prefixes
            .get(count)
            .map_or(self.last_segment, |next| next.segment);
        (prefix.sequence == sequence || prefix.segment == next_segment).then_some(prefix)
    }

    /// Returns `applied` minus the amounts sent up to `sequence`.
    fn calculate_excess(&mut self, sequence: u64, applied: LaneDigest) -> Option<LaneDigest> {
        let prefix = self.find_prefix(sequence)?;
        let difference = applied - prefix.total;
        Some(
            difference
                - *self
                    .segment_offsets
                    .entry(prefix.segment)
                    .or_insert(difference),
        )
    }
}

fn check_receiver_ticks(
    timelines: &Timelines<'_>,
    link: Link,
    log: &mut SendLog,
    result: &mut Correctness,
) {
    let receiver = timelines.get_timeline(link.receiver);
    let discarded_sends = &timelines.get_timeline(link.sender).discarded_ticks;
    for (ticks, is_effective) in [
        (&receiver.effective_ticks, true),
        (&receiver.discarded_ticks, false),
    ] {
        let (mut previous_sequence, mut previous_excess) = (0, LaneDigest::default());
        for tick in ticks {
            let end = link.get_receiving_end(tick);
            let sequence = end.applied_sequence;
            let applied_range = previous_sequence + 1..=sequence;
            if is_effective && sequence < previous_sequence {
                result.reordered_transfer_count += 1;
                result.add_finding(format_args!(
                    "{link}: applied sequence {sequence} after {previous_sequence}"
                ));
            }
            previous_sequence = sequence;
            let Some(excess) = log.calculate_excess(sequence, end.applied) else {
                result.unverified_link_state_count += 1;
                continue;
            };
            result.verified_link_state_count += 1;
            // A discrepancy persists in cumulative amounts; it is counted when it changes.
            let change = excess - std::mem::replace(&mut previous_excess, excess);
            if change == LaneDigest::default() || excess == LaneDigest::default() {
                continue;
            }
            let mut sends = discarded_sends
                .iter()
                .map(|tick| link.get_sending_end(tick));
            if sends
                .any(|send| send.transfer_count > 0 && applied_range.contains(&send.sent_sequence))
            {
                result.applied_before_durable_count += 1;
                result.add_finding(format_args!(
                    "{link}: applied sequence {sequence}, which the sender discarded"
                ));
            } else {
                count_discrepancy(link, "the receiver's tick", sequence, change.units, result);
            }
        }
    }
}

fn check_cut_totals(
    timelines: &Timelines<'_>,
    link: Link,
    log: &SendLog,
    result: &mut Correctness,
) {
    let sender_cuts = &timelines.history.get_region(link.sender).cuts;
    let receiver_cuts = &timelines.history.get_region(link.receiver).cuts;
    let outbound_ends = sender_cuts.iter().filter_map(|cut| {
        let end = cut.outbound.get(&link.receiver)?;
        // Sends stop before the final cut, so it must contain every confirmed one.
        let confirmed_sends = timelines
            .list_sends(link)
            .filter(|tick| matches!(tick.resolution, Some((true, _))));
        let last_send = cut.is_final.then(|| confirmed_sends.last()).flatten();
        let confirmed_sequence =
            last_send.map_or(0, |tick| link.get_sending_end(tick).sent_sequence);
        Some((
            "the sender's cut",
            end,
            end.sequence.max(confirmed_sequence),
        ))
    });
    let inbound_ends = receiver_cuts
        .iter()
        .filter_map(|cut| cut.inbound.get(&link.sender));
    for (source, end, sequence) in
        outbound_ends.chain(inbound_ends.map(|end| ("the receiver's cut", end, end.sequence)))
    {
        let prefix = log.find_prefix(sequence);
        let Some(expected) = prefix
            .and_then(|prefix| Some(prefix.total + *log.segment_offsets.get(&prefix.segment)?))
        else {
            result.unverified_link_state_count += 1;
            continue;
        };
        result.verified_link_state_count += 1;
        let units = end.lane_totals.iter().sum::<i128>() as u64;
        if units != expected.units {
            count_discrepancy(
                link,
                source,
                sequence,
                units.wrapping_sub(expected.units),
                result,
            );
        }
    }
}

fn count_discrepancy(
    link: Link,
    source: &str,
    sequence: u64,
    excess_units: u64,
    result: &mut Correctness,
) {
    let excess_units = excess_units.cast_signed();
    match excess_units {
        1.. => result.duplicate_transfer_count += 1,
        0 => result.reordered_transfer_count += 1,
        ..0 => result.lost_transfer_count += 1,
    }
    result.add_finding(format_args!(
        "{link}: at sequence {sequence}, {source} differs from the sent amounts ({excess_units:+} units)"
    ));
}
