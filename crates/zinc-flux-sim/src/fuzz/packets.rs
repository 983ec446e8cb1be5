//! Damages the packets of a running cluster, whose nodes hold regions, sessions and requests.
//!
//! Invariant checked: a damaged packet has no effect, and a damaged message with a valid checksum
//! makes no node panic. An input seeds the faults of a scenario and the edits of its packets.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use zinc_flux_replication::{Outbox, split_packet};

use super::apply_edits;
use crate::Scenario;
use crate::cluster::Cluster;

/// `fuzz_message` damages this many messages, of this many packets before the scenario's end.
const MESSAGE_COUNT: usize = 1000;
const RECENT_PACKET_COUNT: usize = 100;

pub(super) fn apply_random_edits(sample: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut edits = vec![0; 4 * rng.usize(1..=3)];
    rng.fill(&mut edits);
    apply_edits(sample, &edits)
}

/// Precedes every packet with a damaged copy. Every later packet and every result must be the same
/// as without them. Returns the number of copies.
pub fn fuzz_packet(input: &[u8]) -> usize {
    let seed = crc32fast::hash(input).into();
    let (mut rng, copy_count) = (Rng::with_seed(seed), Arc::<AtomicUsize>::default());
    let counter = copy_count.clone();
    let damage_packet = move |_, _, packet: &Bytes| {
        let copy = apply_random_edits(packet, &mut rng);
        // An edit can have no effect, or remove whole packets from a concatenation.
        let is_intact = packet.starts_with(&copy) && Outbox::verify_packet(&copy).is_ok();
        counter.fetch_add((!is_intact).into(), Ordering::Relaxed);
        (!is_intact).then(|| copy.into())
    };
    let run_scenario = |editor| {
        Scenario::generate(seed)
            .run_with_editor(editor)
            .expect("the workload is valid")
    };
    assert_eq!(
        run_scenario(Some(Box::new(damage_packet))),
        run_scenario(None)
    );
    copy_count.load(Ordering::Relaxed)
}

/// Interrupts a scenario, and passes its nodes damaged copies of recent messages under valid
/// checksums, as a defective peer would. Returns the number that the nodes accepted.
pub fn fuzz_message(input: &[u8]) -> usize {
    let seed = crc32fast::hash(input).into();
    let mut rng = Rng::with_seed(seed);
    let duration = Duration::from_millis(rng.u64(100..4000));
    let (packet_sender, packets) = mpsc::channel();
    let record_packet = move |sender, receiver, packet: &Bytes| {
        drop(packet_sender.send((sender, receiver, packet.clone())));
        None
    };
    let accepted_count = Arc::<AtomicUsize>::default();
    let counter = accepted_count.clone();
    let add_editor = |cluster: &mut Cluster| cluster.packet_editor = Some(Box::new(record_packet));
    Scenario::generate(seed).run_prefix(add_editor, duration, move |cluster| {
        let packets = Vec::from_iter(packets.try_iter());
        let messages = Vec::from_iter(packets.iter().rev().take(RECENT_PACKET_COUNT).flat_map(
            |(sender, receiver, packet)| {
                split_packet(packet)
                    .flatten()
                    .map(|message| (*sender, *receiver, message))
            },
        ));
        for _ in 0..MESSAGE_COUNT {
            let Some(&(sender, receiver, (channel, payload))) = rng.choice(&messages) else {
                return;
            };
            let mut outbox = Outbox::default();
            outbox.push(receiver, channel, |buffer| {
                buffer.extend(apply_random_edits(payload, &mut rng))
            });
            let (_, packet) = outbox.pop().expect("the outbox holds a message");
            cluster.update_node(receiver.0 as usize, |node, environment| {
                if let Some(process) = &mut node.process {
                    process.call_node_core(environment, &node.context, |core, now| {
                        let is_accepted = core.handle_packet(now, sender, packet.into()).is_ok();
                        counter.fetch_add(is_accepted.into(), Ordering::Relaxed);
                        core.process(now);
                    });
                }
            });
        }
    });
    accepted_count.load(Ordering::Relaxed)
}
