//! A fuzz target for the manifest of an archive, and for the index of a cut.

use std::sync::LazyLock;

use zinc_flux_archive::Manifest;
use zinc_flux_archive::cuts::{CutIndex, Extent, Pack, RegionIndex};
use zinc_flux_blob::Blob;

use super::apply_edits;

const MANIFEST: &str = r#"{"number":9,"writer":{"term":2,"nonce":7,"heartbeat_interval_ms":8,"unix_time_ms":5},
"worlds":[{"id":"a","parent":null,"sequences":{"0":9,"1":4},"last_entry_unix_time_ms":3},
{"id":"b","parent":{"world":0,"cut_unix_time_ms":2,"first_discarded_sequences":{"0":6}},"sequences":{},"last_entry_unix_time_ms":0}],
"tokens":[],
"cuts":[{"number":2,"world":0,"start_unix_time_ms":1,"unix_time_ms":2,"path":"cuts/2","checksum":1,"size_bytes":1,"added_bytes":1},
{"number":3,"world":1,"start_unix_time_ms":3,"unix_time_ms":4,"path":"cuts/3","checksum":2,"size_bytes":1,"added_bytes":1}],
"expired_cuts":[{"number":1,"world":0,"start_unix_time_ms":0,"unix_time_ms":1,"path":"cuts/1","checksum":3,"size_bytes":1,"added_bytes":1}],
"runs":[{"path":"runs/1","size_bytes":1,"entry_count":1,"max_unix_time_ms":1,"pending_copy":"history/1"}],
"gaps":[{"world":1,"sequences":{"0":[1,2]},"start_unix_time_ms":1,"end_unix_time_ms":2}]}"#;

static INDEX: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let chunks = ["header", "cells"].map(|text| Blob::new(text.into()).get_reference());
    let extents = chunks.iter().zip([0, 20]).map(|(&chunk, offset)| Extent {
        chunk,
        offset,
        stored_bytes: 20,
    });
    let index = CutIndex {
        header: vec![chunks[0]],
        regions: vec![RegionIndex {
            chunks: chunks.to_vec(),
            ..RegionIndex::default()
        }],
        packs: vec![Pack {
            path: "cuts/1".to_owned(),
            size_bytes: 40,
            extents: extents.collect(),
        }],
        ..CutIndex::default()
    };
    postcard::to_stdvec(&index).expect("an index has an encoding")
});

/// Decodes an edited manifest under a valid checksum, and an edited index. What is accepted must be usable.
pub fn fuzz_archive(input: &[u8]) {
    let mut text = apply_edits(MANIFEST.as_bytes(), input);
    // Most edits of JSON are syntax errors, so these inputs change only digits.
    if input.len() % 2 == 1 {
        text = MANIFEST.into();
        let offsets =
            Vec::from_iter((0..text.len()).filter(|&offset| text[offset].is_ascii_digit()));
        for &[selector, digit] in input.as_chunks().0 {
            text[offsets[usize::from(selector) % offsets.len()]] = b'0' + digit % 10;
        }
    }
    let checksum = crc32fast::hash(&text);
    let prefix = format!(r#"{{"format_version":1,"checksum":{checksum},"manifest":"#);
    match Manifest::decode(&[prefix.as_bytes(), &text, b"}"].concat()) {
        Ok(manifest) => {
            let current_world = manifest.get_current_world();
            let discarded_sequences = manifest.find_discarded_sequences();
            assert!(
                discarded_sequences
                    .keys()
                    .all(|&(world, _)| world < current_world)
            );
            assert!((manifest.find_cut(u64::MAX)).is_none_or(|cut| cut.world <= current_world));
            assert_eq!(Manifest::decode(&manifest.encode()).ok(), Some(manifest));
        }
        Err(error) => assert_ne!(text, MANIFEST.as_bytes(), "{error:#}"),
    }
    let bytes = apply_edits(&INDEX, input);
    match CutIndex::decode(&bytes) {
        Ok(index) => {
            let extents = index.map_extents();
            for chunk in index.iter_chunks() {
                let (pack, extent) = extents[chunk];
                assert!(extent.get_range().end <= index.packs[pack].size_bytes);
            }
        }
        Err(error) => assert_ne!(bytes, *INDEX, "{error:#}"),
    }
}
