//! Damages the messages of remote hosts, under valid checksums.
//!
//! Invariant checked: no such message makes a storage node, a host or a client panic. An input seeds the faults of a
//! scenario and the edits of its messages.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use zinc_flux_cluster::Request;
use zinc_flux_replication::{NodeId, Outbox, split_packet};

use super::packets::apply_random_edits;
use crate::Scenario;

const SCENARIO_DURATION: Duration = Duration::from_secs(4);

/// Returns whether `message` is a variant, an ID and a request. Its client would get the response to another
/// request, and `fuzz_message` covers these.
fn is_request(message: &[u8]) -> bool {
    postcard::take_from_bytes::<(u32, u64, Request)>(message).is_ok_and(|(_, rest)| rest.is_empty())
}

/// Runs a scenario with remote hosts, and damages one in 4 to 256 of their messages. Returns their number.
pub fn fuzz_session(input: &[u8]) -> usize {
    // Every third seed has remote hosts.
    let seed = u64::from(crc32fast::hash(input)) * 3 + 2;
    let (mut rng, damaged_count) = (Rng::with_seed(seed), Arc::<AtomicUsize>::default());
    let (interval, counter) = (4 << rng.u32(..=6), damaged_count.clone());
    let damage_packet = move |packet: &mut Bytes| {
        let mut outbox = Outbox::default();
        for (channel, payload) in split_packet(packet).flatten() {
            let is_damaged = rng.u32(..interval) == 0 && !is_request(payload);
            counter.fetch_add(is_damaged.into(), Ordering::Relaxed);
            outbox.push(NodeId(0), channel, |buffer| match is_damaged {
                true => buffer.extend(apply_random_edits(payload, &mut rng)),
                false => buffer.extend(payload),
            });
        }
        let packets = std::iter::from_fn(|| outbox.pop());
        *packet = packets.flat_map(|(_, packet)| packet).collect();
    };
    Scenario::generate(seed).run_prefix(
        |cluster| cluster.session_editor = Some(Box::new(damage_packet)),
        SCENARIO_DURATION,
        |_| {},
    );
    damaged_count.load(Ordering::Relaxed)
}
