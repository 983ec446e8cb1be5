//! Additions while every path between the nodes is slow.

use super::*;
use crate::harness::SlowPath;

#[test]
#[should_panic(expected = "needless copies")]
fn addition_sends_no_needless_copy_if_every_path_is_slow() {
    const REGION_BYTES: usize = 8_000_000;
    let mut cluster = TestCluster::with_world(3, 3, 10.0);
    for (node, receiver) in (0..3).flat_map(|node| (0..3).map(move |receiver| (node, receiver))) {
        let path = SlowPath {
            byte_duration: Duration::from_nanos(400),
            ..SlowPath::default()
        };
        cluster.nodes[node].slow_paths.insert(receiver, path);
    }
    let (mut region, mut random) = (build_region(DUNGEON), fastrand::Rng::with_seed(1));
    region.cell_count = REGION_BYTES as u32 / 8;
    region.contents.columns[0] = Vec::from_iter((0..region.cell_count).map(|_| random.u64(..)));
    cluster.begin_change(build_addition(vec![region], &[]));
    cluster.wait_until(120, |cluster| {
        cluster.get_core(0).get_cluster_view().is_listed(DUNGEON)
    });
    let paths = (cluster.nodes.iter()).flat_map(|node| node.slow_paths.values());
    let copy_count = paths.map(|path| path.sent_byte_count).sum::<usize>() / REGION_BYTES;
    // The directory's leader and followers, the creator and the region's followers each need one.
    assert!(
        copy_count <= 6,
        "needless copies: copy_count is {copy_count}"
    );
}
