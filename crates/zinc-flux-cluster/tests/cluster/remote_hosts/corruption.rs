//! Hosts that send damaged records and messages.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use zinc_flux_replication::{NodeId, Outbox, split_packet};

use crate::fleet::BOOTSTRAP_TOKEN;
use crate::harness::TestCluster;
use crate::player::{PLAYER, REGION_0};
use crate::topology::{DUNGEON, build_addition, build_region, carry_player};

/// The start of an `Append`: the two variants, the region, the epoch, the sequence, the record and its checksum.
#[derive(serde::Serialize, serde::Deserialize)]
struct AppendPrefix {
    variant: u32,
    region: u32,
    epoch: u64,
    holder_variant: u32,
    sequence: u64,
    record: Vec<u8>,
    checksum: u32,
}

/// Lets `edit_message` change each message of `packet`, and gives that a correct checksum.
fn edit_messages(packet: &mut Vec<u8>, mut edit_message: impl FnMut(&mut Vec<u8>)) {
    let mut outbox = Outbox::default();
    for (channel, payload) in split_packet(packet).map(Result::unwrap) {
        let mut message = payload.to_vec();
        edit_message(&mut message);
        outbox.push(NodeId(0), channel, |buffer| buffer.extend(message));
    }
    *packet = outbox.pop().unwrap().1;
}

/// Makes `edit_append` change the next `Append` of region 0, and returns the host that sends it.
fn edit_next_append(
    cluster: &mut TestCluster,
    edit_append: impl FnOnce(&mut AppendPrefix) + 'static,
) -> usize {
    let (host, is_done) = (cluster.wait_for_holder(REGION_0), Rc::new(Cell::new(false)));
    let (mut edit_append, filter_is_done) = (Some(edit_append), is_done.clone());
    cluster.fleet.hosts[host].packet_filter = Some(Box::new(move |packet| {
        edit_messages(packet, |message| {
            if let Ok((mut append, suffix)) = postcard::take_from_bytes::<AppendPrefix>(message)
                && (append.region, append.checksum) == (0, crc32fast::hash(&append.record))
                && !append.record.is_empty()
                && let Some(edit_append) = edit_append.take()
            {
                edit_append(&mut append);
                *message = [&postcard::to_stdvec(&append).unwrap(), suffix].concat();
                filter_is_done.set(true);
            }
        })
    }));
    cluster.wait_for(|_| is_done.get().then_some(host))
}

#[test]
fn invalid_append_is_refused_and_another_host_takes_over() {
    let edits: [fn(&mut AppendPrefix); 4] = [
        |append| append.checksum ^= 1,
        |append| append.sequence += 1,
        |append| (append.record, append.checksum) = (vec![255; 9], crc32fast::hash(&[255; 9])),
        // The next record then leaves a gap.
        |append| append.epoch -= 1,
    ];
    for (index, edit_append) in edits.into_iter().enumerate() {
        let mut cluster = TestCluster::with_player(2, 2);
        let terms = cluster.list_storage_terms();
        let host = edit_next_append(&mut cluster, edit_append);
        let pause = cluster.measure_takeover(host, &[REGION_0]);
        assert!(
            pause < Duration::from_millis(100),
            "edit {index}: pause {pause:?}"
        );
        assert_eq!(
            cluster.sum_metric(|metrics| metrics.refused_record_count),
            1,
            "edit {index}"
        );
        assert!(index != 3 || cluster.sum_metric(|metrics| metrics.stale_record_count) >= 1);
        cluster.assert_balanced(0);
        assert_eq!(cluster.list_storage_terms(), terms);
    }
}

#[test]
fn delivery_to_a_region_that_never_existed_is_refused() {
    let mut cluster = TestCluster::with_player(2, 2);
    cluster.apply_change(build_addition(vec![build_region(DUNGEON)], &[]));
    cluster.run_for(Duration::from_secs(3));
    let host = cluster.wait_for_holder(REGION_0);
    let receiver = postcard::to_stdvec(&(PLAYER, DUNGEON)).unwrap();
    cluster.fleet.hosts[host].packet_filter = Some(Box::new(move |packet| {
        edit_messages(packet, |message| {
            if let Ok((mut append, suffix)) = postcard::take_from_bytes::<AppendPrefix>(message)
                && append.checksum == crc32fast::hash(&append.record)
                && let Some(index) =
                    (append.record.windows(receiver.len())).rposition(|bytes| bytes == receiver)
            {
                append.record[index + receiver.len() - 1] |= 1 << 6;
                append.checksum = crc32fast::hash(&append.record);
                *message = [&postcard::to_stdvec(&append).unwrap(), suffix].concat();
            }
        })
    }));
    cluster.execute_operation(REGION_0, carry_player(DUNGEON));
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(
        cluster.sum_metric(|metrics| metrics.refused_record_count),
        1
    );
    assert_eq!(cluster.read_player_balance(DUNGEON), 1);
}

#[test]
fn bit_errors_before_the_checksum_stop_no_node_and_unbalance_no_audit() {
    let (mut cluster, mut random) = (TestCluster::with_player(2, 2), fastrand::Rng::with_seed(1));
    for _ in 0..200 {
        let bit_index = random.usize(..1 << 16);
        edit_next_append(&mut cluster, move |append| {
            let bit_index = bit_index % (8 * append.record.len());
            append.record[bit_index / 8] ^= 1 << (bit_index % 8);
            append.checksum = crc32fast::hash(&append.record);
        });
        cluster.run_for(Duration::from_millis(1100));
        cluster.assert_balanced(0);
    }
    let refused_count = cluster.sum_metric(|metrics| metrics.refused_record_count);
    assert!(refused_count >= 100, "refused_count {refused_count}");
}

#[test]
fn damaged_messages_stop_no_node_and_unbalance_no_audit() {
    for seed in 0..12 {
        let mut cluster = TestCluster::with_player(2, 4);
        for (index, host) in (0..).zip(&mut cluster.fleet.hosts) {
            let mut random = fastrand::Rng::with_seed(2 * seed + index);
            host.packet_filter = Some(Box::new(move |packet| {
                edit_messages(packet, |message| {
                    if random.u8(..20) == 0 {
                        let index = random.usize(..message.len());
                        message[index] ^= 1 << random.u8(..8);
                    }
                })
            }));
        }
        super::Miner::default().run_for(&mut cluster, 2, 8000);
        assert!(cluster.sum_metric(|metrics| metrics.revoked_lease_count) > 0);
        cluster
            .fleet
            .hosts
            .iter_mut()
            .for_each(|host| host.kill_process());
        cluster.add_host(BOOTSTRAP_TOKEN, "build-1");
        cluster.wait_for_ticks(600);
        cluster.assert_balanced(0);
    }
}
