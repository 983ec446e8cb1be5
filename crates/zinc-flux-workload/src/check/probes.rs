//! Judges the answers that probes received.

use super::Correctness;
use crate::history::{AccountSighting, ProbeObservation};

pub(super) fn check_probe(probe: &ProbeObservation, result: &mut Correctness) {
    result.verified_probe_count += 1;
    let (is_correct, count) = match *probe {
        ProbeObservation::Read {
            min_value,
            max_value,
            value,
            ..
        } => (
            (min_value..=max_value).contains(&value),
            &mut result.stale_read_count,
        ),
        // Only a clock could tell a node without a quorum that it has no successor.
        ProbeObservation::IsolatedRead { is_answered, .. } => {
            (!is_answered, &mut result.stale_read_count)
        }
        ProbeObservation::Retry {
            ref original_result,
            result: ref retry_result,
            ..
        } => (
            retry_result == original_result,
            &mut result.duplicate_command_effect_count,
        ),
        ProbeObservation::Lookup {
            expected,
            result: sighting,
            ..
        } => {
            let arrived = AccountSighting {
                sender: None,
                ..expected
            };
            (
                sighting == Some(expected) || sighting == Some(arrived),
                &mut result.stale_read_count,
            )
        }
        ProbeObservation::Creation { ref regions, .. } => {
            (regions.len() <= 1, &mut result.duplicate_account_count)
        }
    };
    if !is_correct {
        *count += 1;
        result.add_finding(format_args!("a probe got a wrong answer: {probe:?}"));
    }
}
