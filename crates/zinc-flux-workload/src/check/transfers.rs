//! Checks that each link applies exactly a prefix of what its sender committed.
//!
//! Invariant checked: at every tick of a receiver and at both ends in every exported cut, the
//! cumulative amounts at sequence `s` equal the sum of the sender's effective sends up to `s`.

use std::collections::{BTreeMap, VecDeque};

use super::timeline::Tick;
use super::{Correctness, Generation};
use crate::history::{CutLink, CutObservation, LaneDigest, LinkObservation};
use crate::link_table::Link;

#[derive(Clone, Copy, Default)]
struct Prefix {
    sequence: u64,
    /// The number of gaps before this send.
    segment: usize,
    total: LaneDigest,
}

/// What a tick of the receiver had applied.
struct Receipt {
    sequence: u64,
    applied: LaneDigest,
    is_effective: bool,
    generation: Generation,
}

/// The sends of one link that its receiver has not passed, and the receipts that await them.
pub(super) struct LinkChecker {
    pub link: Link,
    /// The cumulative effective sends; never empty.
    prefixes: VecDeque<Prefix>,
    /// The number of gaps in the sender's settled ticks.
    pub last_segment: usize,
    /// The amounts sent in the gaps before each segment, taken from its first applied state.
    segment_offsets: BTreeMap<usize, LaneDigest>,
    /// The generation of the sender's last effective tick.
    sender_generation: Generation,
    /// The last send that the sender's host saw committed.
    confirmed_sequence: u64,
    discarded_sequences: Vec<u64>,
    receipts: VecDeque<Receipt>,
    /// The sequence and excess of the last checked receipt, indexed by `is_effective`.
    previous_receipts: [(u64, LaneDigest); 2],
}

impl LinkChecker {
    pub fn new(link: Link) -> Self {
        Self {
            link,
            prefixes: [Prefix::default()].into(),
            last_segment: 0,
            segment_offsets: [(0, LaneDigest::default())].into(),
            sender_generation: Generation::default(),
            confirmed_sequence: 0,
            discarded_sequences: Vec::new(),
            receipts: VecDeque::new(),
            previous_receipts: Default::default(),
        }
    }

    fn get_last_prefix(&self) -> Prefix {
        self.prefixes[self.prefixes.len() - 1]
    }

    pub fn count_records(&self) -> usize {
        self.prefixes.len() + self.receipts.len() + self.discarded_sequences.len()
    }

    /// Adds `end`, this link's part of a `tick` of the sender.
    pub fn add_send(&mut self, tick: &Tick<'_>, end: &LinkObservation, result: &mut Correctness) {
        if tick.is_effective {
            (self.last_segment, self.sender_generation) = (tick.segment, tick.generation);
        }
        if end.transfer_count == 0 {
            return;
        }
        if !tick.is_effective {
            return self.discarded_sequences.push(end.sent_sequence);
        }
        let previous = self.get_last_prefix();
        if end.sent_sequence <= previous.sequence {
            result.reordered_transfer_count += 1;
            result.add_finding(format_args!(
                "{}: sent sequence {} after {}",
                self.link, end.sent_sequence, previous.sequence
            ));
        }
        self.prefixes.push_back(Prefix {
            sequence: end.sent_sequence,
            segment: tick.segment,
            total: previous.total + end.sent,
        });
        if let Some((true, _)) = tick.resolution {
            self.confirmed_sequence = end.sent_sequence;
        }
    }

    /// Adds `end`, this link's part of a `tick` of the receiver.
    pub fn add_receipt(&mut self, tick: &Tick<'_>, end: &LinkObservation) {
        self.receipts.push_back(Receipt {
            sequence: end.applied_sequence,
            applied: end.applied,
            is_effective: tick.is_effective,
            generation: tick.generation,
        });
    }

    /// Checks the receipts for which every send is known, which at the end of the run are all.
    pub fn check_receipts(&mut self, now: Generation, result: &mut Correctness) {
        // A parcel also takes a sequence number, so the last send may stay below a receipt. Any
        // tick that the sender ran after the receipt then shows that no send is outstanding.
        let (last_sequence, sender_generation) =
            (self.get_last_prefix().sequence, self.sender_generation);
        while let Some(receipt) = self.receipts.pop_front_if(|receipt| {
            receipt.sequence <= last_sequence
                || sender_generation.has_causes_of(receipt.generation)
                || now == Generation::END
        }) {
            self.check_receipt(&receipt, result);
        }
    }

    /// Drops the sends that no later receipt of a correct receiver can refer to.
    pub fn release_sends(&mut self) {
        let (applied_sequence, _) = self.previous_receipts[usize::from(true)];
        let count = (self.prefixes).partition_point(|prefix| prefix.sequence <= applied_sequence);
        self.prefixes.drain(..count.saturating_sub(1));
        (self.discarded_sequences).retain(|&sequence| sequence > applied_sequence);
    }

    /// Returns the sends up to `sequence`, or `None` if it is released or may lie in a gap.
    fn find_prefix(&self, sequence: u64) -> Option<Prefix> {
        let count = (self.prefixes).partition_point(|prefix| prefix.sequence <= sequence);
        let prefix = self.prefixes[count.checked_sub(1)?];
        let next_segment =
            (self.prefixes.get(count)).map_or(self.last_segment, |next| next.segment);
        (prefix.sequence == sequence || prefix.segment == next_segment).then_some(prefix)
    }

    fn check_receipt(&mut self, receipt: &Receipt, result: &mut Correctness) {
        let (link, sequence) = (self.link, receipt.sequence);
        let prefix = self.find_prefix(sequence);
        let previous = &mut self.previous_receipts[usize::from(receipt.is_effective)];
        let previous_sequence = std::mem::replace(&mut previous.0, sequence);
        if receipt.is_effective && sequence < previous_sequence {
            result.reordered_transfer_count += 1;
            result.add_finding(format_args!(
                "{link}: applied sequence {sequence} after {previous_sequence}"
            ));
        }
        let Some(prefix) = prefix else {
            result.unverified_link_state_count += 1;
            return;
        };
        result.verified_link_state_count += 1;
        let difference = receipt.applied - prefix.total;
        let excess = difference
            - *self
                .segment_offsets
                .entry(prefix.segment)
                .or_insert(difference);
        // A discrepancy persists in cumulative amounts; it is counted when it changes.
        let change = excess - std::mem::replace(&mut previous.1, excess);
        if change == LaneDigest::default() || excess == LaneDigest::default() {
            return;
        }
        let applied_range = previous_sequence + 1..=sequence;
        if (self.discarded_sequences.iter()).any(|sequence| applied_range.contains(sequence)) {
            result.applied_before_durable_count += 1;
            result.add_finding(format_args!(
                "{link}: applied sequence {sequence}, which the sender discarded"
            ));
        } else {
            count_discrepancy(link, "the receiver's tick", sequence, change.units, result);
        }
    }

    pub fn check_cuts(
        &self,
        sender_cuts: &[CutObservation],
        receiver_cuts: &[CutObservation],
        result: &mut Correctness,
    ) {
        for cut in sender_cuts {
            if let Some(end) = cut.outbound.get(&self.link.receiver) {
                // Sends stop before the final cut, so it must contain every confirmed one.
                let min_sequence = if cut.is_final {
                    self.confirmed_sequence
                } else {
                    0
                };
                self.check_cut_end(
                    "the sender's cut",
                    end,
                    end.sequence.max(min_sequence),
                    result,
                );
            }
        }
        for end in (receiver_cuts.iter()).filter_map(|cut| cut.inbound.get(&self.link.sender)) {
            self.check_cut_end("the receiver's cut", end, end.sequence, result);
        }
    }

    fn check_cut_end(&self, source: &str, end: &CutLink, sequence: u64, result: &mut Correctness) {
        let Some(expected) = (self.find_prefix(sequence))
            .and_then(|prefix| Some(prefix.total + *self.segment_offsets.get(&prefix.segment)?))
        else {
            result.unverified_link_state_count += 1;
            return;
        };
        result.verified_link_state_count += 1;
        let units = end.lane_totals.iter().sum::<i128>() as u64;
        if units != expected.units {
            let excess_units = units.wrapping_sub(expected.units);
            count_discrepancy(self.link, source, sequence, excess_units, result);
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
