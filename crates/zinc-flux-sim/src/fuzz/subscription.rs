//! The request and the messages of a subscription, and the scans behind them.

use std::sync::LazyLock;

use fastrand::Rng;
use zinc_flux_api::binary::{self, SubscriptionDecoder};
use zinc_flux_api::{MAX_REGION_BLOCK_COUNT, SubscriptionRequest};
use zinc_flux_cluster::{BlockRange, CellBlocks, CellMirror};
use zinc_flux_ledger::QuantityId;
use zinc_flux_ledger::cell_runs::{BLOCK_LENGTH, BlockValues, PackedBlock, RunWriter};

use super::apply_edits;

const REQUEST: &str = r#"{"rate_hz":20,"quantities":["ore"],"regions":[{"region":7,"ranges":[
{"first_cell":70,"cell_count":150},{"first_cell":3,"cell_count":1},{"first_cell":60,"cell_count":20}]}]}"#;
const BLOCK_COUNT: usize = 4;
const ORE: QuantityId = QuantityId(0);

static SAMPLE_REQUEST: LazyLock<SubscriptionRequest> =
    LazyLock::new(|| serde_json::from_str(REQUEST).expect("the sample is a request"));

/// Parses an edited request, and decodes the updates of random changes, both intact and edited. The
/// intact ones must give the exact values, whichever versions the subscriber skips.
pub fn fuzz_subscription(input: &[u8]) {
    check_request(&apply_edits(REQUEST.as_bytes(), input));
    let mut rng = Rng::with_seed(crc32fast::hash(input).into());
    let ranges = Vec::from_iter(
        SAMPLE_REQUEST.regions[0]
            .ranges
            .iter()
            .map(|span| span.get_cells()),
    );
    let mut decoder = SubscriptionDecoder::new(&SAMPLE_REQUEST).expect("the sample is valid");
    let (mut blocks, mut mirror) = ([[0; BLOCK_LENGTH]; BLOCK_COUNT], CellMirror::default());
    let (mut base_version, mut messages) = (None, Vec::new());
    for version in 1..=5 {
        let scan = change_blocks(&mut rng, &mut blocks);
        let runs = apply_edits(&scan.runs, input).into();
        drop(mirror.apply_scan(
            CellBlocks {
                runs,
                ..scan.clone()
            },
            version,
        ));
        mirror = mirror.apply_scan(scan, version).expect("the scan is valid");
        if rng.u8(..3) == 0 {
            continue;
        }
        let start = messages.len();
        binary::encode_region_values(0, (version, 1), &mut messages, |output| {
            mirror.write_runs(&[ORE], &ranges, base_version, output);
        });
        base_version = Some(mirror.get_version());
        let body = &messages[start + binary::LENGTH_BYTES..];
        assert_eq!(decoder.apply_message(body), Ok(None));
        let regions = decoder
            .apply_message(&[])
            .ok()
            .flatten()
            .expect("the update has a change");
        let expected = ranges
            .iter()
            .flat_map(|cells| &blocks.as_flattened()[cells.clone()]);
        assert!(
            regions[0]
                .get_cells("ore")
                .into_iter()
                .flatten()
                .eq(expected)
        );
    }
    let mut rest = &apply_edits(&messages, input)[..];
    while let Some(body) = binary::find_body(rest) {
        drop(decoder.apply_message(body));
        rest = &rest[binary::LENGTH_BYTES + body.len()..];
    }
}

/// An accepted request must bound the memory of its values.
fn check_request(text: &[u8]) {
    if let Ok(request) = serde_json::from_slice::<SubscriptionRequest>(text)
        && SubscriptionDecoder::new(&request).is_ok()
    {
        for selection in &request.regions {
            let value_count = selection.count_cells() * request.quantities.len();
            assert!((1..=MAX_REGION_BLOCK_COUNT * BLOCK_LENGTH).contains(&value_count));
        }
    }
}

/// Changes some cells by amounts of a random size, and returns the scan of the changed blocks.
fn change_blocks(rng: &mut Rng, blocks: &mut [BlockValues]) -> CellBlocks {
    let (mut runs, mut packed) = (Vec::new(), PackedBlock::default());
    let mut writer = RunWriter::new(&mut runs);
    for (index, block) in blocks.iter_mut().enumerate() {
        let (previous, density, shift) = (*block, rng.u8(..5), rng.u32(..64));
        for value in block.iter_mut() {
            if rng.u8(..16) < density * density {
                *value = value.wrapping_add_signed(rng.i64(..) >> shift);
            }
        }
        if *block != previous {
            packed.pack_values(block, false);
            writer.write_run(index * BLOCK_LENGTH, &packed, 0..BLOCK_LENGTH);
        }
    }
    CellBlocks {
        cell_count: (BLOCK_COUNT * BLOCK_LENGTH) as u32,
        ranges: vec![BlockRange {
            quantity: ORE,
            blocks: 0..BLOCK_COUNT as u32,
        }],
        runs: runs.into(),
        ..CellBlocks::default()
    }
}
