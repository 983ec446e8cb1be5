use super::*;
use crate::backup_file::{Backup, BackupHeader};

const EXAMPLE: &str = include_str!("../../examples/import.jsonl");

fn read_import(text: &[u8]) -> Result<ImportedWorld> {
    read_large_import(text, Spilling::default())
}

#[test]
fn spilling_changes_no_region_and_no_export() {
    let mut lines = Vec::from_iter(EXAMPLE.lines().map(str::to_owned));
    for id in 1000..1300 {
        let region = id % 2;
        lines.push(format!(
            r#"{{"account": {{"id": {id}, "region": {region}, "balances": {{}}}}}}"#
        ));
        lines.extend(["first", "second"].map(|key| {
            format!(r#"{{"state": {{"account": {id}, "key": "{key}", "value": "{id}"}}}}"#)
        }));
    }
    fastrand::Rng::with_seed(1).shuffle(&mut lines);
    let read_spilled = |text: &str| {
        let mut spilling = Spilling::new(std::env::temp_dir());
        spilling.max_resident_bytes = 10_000;
        read_large_import(text.as_bytes(), spilling)
    };
    let text = lines.join("\n");
    let worlds = [read_import(text.as_bytes()), read_spilled(&text)].map(Result::unwrap);
    assert!(
        worlds[1]
            .regions
            .iter()
            .all(|region| region.accounts.is_empty())
    );
    for region in [0, 1].map(RegionId) {
        let [first, second] = worlds
            .each_ref()
            .map(|world| world.build_region(region).unwrap());
        assert_eq!(first, second);
    }
    let [first, second] = worlds.each_ref().map(|world| export_world(world).unwrap());
    assert_eq!(first, second);
    let duplicate = r#"{"state": {"account": 1000, "key": "first", "value": ""}}"#;
    let error = read_spilled(&format!("{text}\n{duplicate}")).unwrap_err();
    assert!(format!("{error:#}").contains("defined twice"), "{error:#}");
}

#[test]
fn reads_every_kind_of_record() {
    let world = read_import(EXAMPLE.as_bytes()).unwrap();
    assert_eq!(
        world.regions[0].columns,
        [vec![0, 41, (1 << 53) + 1], vec![]]
    );
    assert_eq!(
        world.regions[0].accounts[&AccountId(42)].state["name"].value,
        "Zoë"
    );
    assert_eq!(world.regions[1].state["buildings"].value, [0, 1, 2][..]);
    assert_eq!(world.definition.border_layouts, [[[2, 0]]]);
}

#[test]
fn line_order_byte_order_mark_crlf_and_blank_lines_do_not_matter() {
    let mut lines: Vec<_> = EXAMPLE.lines().collect();
    lines.rotate_left(4);
    let variant = format!("\u{feff}{}", lines.join("\r\n \r\n"));
    assert_eq!(
        read_import(variant.as_bytes()).unwrap(),
        read_import(EXAMPLE.as_bytes()).unwrap()
    );
}

#[test]
fn errors_name_the_line_and_the_field() {
    let cases = [
        (
            r#""600""#,
            r#""601""#,
            "line 3: quantity.expected_total is 601, but cells and accounts hold 600",
        ),
        (
            r#""name": "water""#,
            r#""name": "ore""#,
            "line 3: quantity name \"ore\" is defined twice",
        ),
        (
            r#""41""#,
            r#""-41""#,
            "line 4: region.cells.ore[1]: \"-41\" is not an unsigned 64-bit",
        ),
        (
            r#""41""#,
            "18446744073709551616",
            "line 4: region.cells.ore[1]: 18446744073709551616 is not",
        ),
        (
            "[4, 7]",
            "[4, 7.5]",
            "line 5: region.cells.ore[1]: 7.5 is not",
        ),
        (
            "[4, 7]",
            "[4]",
            "line 5: region.cells.ore: 1 values, but cell_count is 2",
        ),
        (
            r#""water": ["#,
            r#""ore": ["#,
            "line 5: region.cells: invalid entry: found duplicate key",
        ),
        (
            r#""water": ["#,
            r#""gold": ["#,
            "line 5: region.cells: quantity \"gold\" is not defined",
        ),
        (
            r#""id": 1"#,
            r#""id": 0"#,
            "line 5: region.id: region 0 is defined twice",
        ),
        (
            r#""id": 1"#,
            r#""id": 2"#,
            "line 5: region.id: IDs count from 0, but region 1 is missing",
        ),
        ("0.1", "0", "line 5: region.tick_hz: tick_hz 0 is outside"),
        (
            "[[2, 0]]",
            "[[2, 2]]",
            "line 6: border [0, 1]: cell_pairs[0] names cell 2",
        ),
        (
            "balances",
            "balance",
            "line 7: account.balance: unknown field",
        ),
        (
            r#""region": 0"#,
            r#""region": 9"#,
            "line 7: account.region: region 9 is not defined",
        ),
        (
            r#""account": "42""#,
            r#""account": "43""#,
            "line 8: state.account: account 43 is not defined",
        ),
        ("AAEC", "!", "line 9: state.value_base64:"),
        (
            r#""AAEC"}}"#,
            r#""AA"#,
            "line 9: state.value_base64: EOF while parsing",
        ),
    ];
    for (original, replacement, expected_text) in cases {
        let error = read_import(EXAMPLE.replace(original, replacement).as_bytes()).unwrap_err();
        let message = format!("{error:#}");
        assert!(
            message.starts_with(expected_text),
            "{message:?} lacks {expected_text:?}"
        );
    }
}

#[test]
fn state_is_measured_as_commands_measure_it() {
    let format_entry =
        |key| format!(r#"{{"state": {{"account": 42, "key": "{key}", "value": ""}}}}"#) + "\n";
    let text = String::from_iter((0..4000).map(format_entry)) + EXAMPLE;
    let error = read_import(text.as_bytes()).unwrap_err();
    assert!(
        format!("{error:#}").contains("the account's state of"),
        "{error:#}"
    );
}

#[test]
fn each_direction_of_a_border_has_its_own_bounds() {
    let text = EXAMPLE.replace(
        "[[2, 0]]",
        r#"[[2, 0]], "escrow_bounds": [{}, {"water": 5}]"#,
    );
    let world = read_import(text.as_bytes()).unwrap();
    let get_bound = |region| {
        world
            .build_region(RegionId(region))
            .unwrap()
            .get_definition()
            .links[0]
            .bounds[1]
    };
    assert_eq!([0, 1].map(get_bound), [DEFAULT_ESCROW_BOUND, 5]);
}

#[test]
fn invalid_offers_transfers_and_versions_are_refused() {
    let offer = r#"{"offer": {"id": 1, "account": 42, "to_account": 2, "expiry_unix_ms": 0}}"#;
    let transfer = r#"{"transfer": {"account": 42, "to_account": 2, "amounts": {"water": 1}}}"#;
    for (lines, expected) in [
        (
            format!("{offer}\n{offer}"),
            "line 11: offer: account 42 has two offers with id 1",
        ),
        (
            offer.replace("42", "43"),
            "line 10: offer: account 43 is not defined",
        ),
        (transfer.to_owned(), "expected_total is 600"),
        (
            transfer.replace("water", "gold"),
            "line 10: transfer: quantity \"gold\" is not defined",
        ),
        (
            transfer.replace("42,", "42, \"offer\": 1,"),
            "a transfer's event without an offer",
        ),
        (
            r#"{"state": {"region": 0, "key": "a", "value": "", "version": 0}}"#.to_owned(),
            "state.version: 0 is outside",
        ),
    ] {
        let error = read_import(format!("{EXAMPLE}{lines}").as_bytes()).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
    let error = read_addition(offer.as_bytes(), Vec::new()).unwrap_err();
    assert_eq!(
        format!("{error:#}"),
        "line 1: offer: only a new world can import it"
    );
}

#[test]
fn settled_offer_ids_of_an_earlier_export_are_ignored() {
    let lines = r#"{"region": {"id": 9, "cell_count": 1, "tick_hz": 1}}
        {"account": {"id": 1, "region": 9, "settled_offers": [[7, 0]], "settled_offer_ranges": [[2, 4]]}}"#;
    read_addition(lines.as_bytes(), Vec::new()).unwrap();
}

#[test]
fn link_bound_has_the_range_that_a_tick_may_set() {
    let read_bound = |bound: u64| {
        let bounds = format!(r#"[[2, 0]], "escrow_bounds": [{{"water": {bound}}}, {{}}]"#);
        let world = read_import(EXAMPLE.replace("[[2, 0]]", &bounds).as_bytes()).ok()?;
        Some(
            world
                .build_region(RegionId(0))
                .unwrap()
                .get_definition()
                .links[0]
                .bounds[1],
        )
    };
    assert_eq!(
        [0, MAX_ESCROW_BOUND, MAX_ESCROW_BOUND + 1].map(read_bound),
        [Some(0), Some(MAX_ESCROW_BOUND), None]
    );
}

#[test]
fn export_may_exceed_the_limits_of_commands_as_arrivals_and_merges_do() {
    let entry_count = ContentLimits::NEW.own_state_bytes / MAX_STATE_VALUE_BYTES + 1;
    let value = "x".repeat(MAX_STATE_VALUE_BYTES);
    let format_entry = |key| {
        format!(r#"{{"state": {{"account": 42, "key": "{key}", "value": "{value}"}}}}"#) + "\n"
    };
    let text = String::from_iter((0..entry_count).map(format_entry))
        + &EXAMPLE.replace(r#""world": {"#, r#""world": {"exported_from": "1", "#);
    let state = read_import(text.as_bytes())
        .unwrap()
        .build_region(RegionId(0))
        .unwrap();
    assert_eq!(
        state.get_accounts()[&AccountId(42)].state.len(),
        entry_count + 1
    );
}

fn export_world(world: &ImportedWorld) -> Result<Vec<u8>> {
    let file = crate::blob_file::BlobFile::create_temporary(&std::env::temp_dir())?;
    let encode_region = |&region| {
        let snapshot = world.build_region(region).unwrap().encode_with_blobs();
        let start = file
            .append_bytes(&snapshot.unwrap().pack().unwrap())
            .unwrap();
        (region, start..file.get_size())
    };
    let backup = Backup {
        header: BackupHeader {
            succession: None,
            world_id: "1".to_owned(),
            epoch: 0,
            unix_time_ms: 0,
            definition: world.stored_definition.clone(),
            topology_version: 0,
            regions: None,
            removed_regions: Default::default(),
        },
        sections: world.region_indexes.keys().map(encode_region).collect(),
        file,
        format_version: zinc_flux::FORMAT_VERSION,
        checksum: 0,
        topology: world.topology.clone(),
    };
    let mut text = Vec::new();
    let result = write_export(&backup, &mut |line| {
        text.extend_from_slice(line);
        Ok(())
    });
    result.map(|()| text)
}

#[test]
fn export_keeps_the_tick_rate_override_of_each_region() {
    let text = EXAMPLE.replace("60,", r#"60, "is_tick_rate_overridden": true,"#);
    let world = read_import(text.as_bytes()).unwrap();
    let copy = read_import(&export_world(&world).unwrap()[..]).unwrap();
    let states = [0, 1].map(|region| copy.build_region(RegionId(region)).unwrap());
    assert_eq!(
        states.map(|state| state.is_tick_rate_overridden()),
        [true, false]
    );
}

#[test]
fn export_may_have_the_offers_of_a_discarded_or_merged_account() {
    let export = EXAMPLE.replace(r#""world": {"#, r#""world": {"exported_from": "1", "#);
    for (account, offer_count) in [(43, 1), (42, zinc_flux::limits::MAX_OFFER_COUNT + 1)] {
        let offers = String::from_iter((0..offer_count).map(|id| {
            let offer = serde_json::json!({ "id": id, "account": account, "to_account": 2, "expiry_unix_ms": 0 });
            format!("{{\"offer\": {offer}}}\n")
        }));
        read_import(format!("{EXAMPLE}{offers}").as_bytes()).unwrap_err();
        let world = read_import(format!("{export}{offers}").as_bytes()).unwrap();
        let copy = read_import(&export_world(&world).unwrap()[..]).unwrap();
        assert_eq!(copy.messages.values().flatten().count(), offer_count);
    }
}

#[test]
fn export_refuses_two_offers_of_one_account_with_one_id() {
    let export_offers = |second_id| {
        let offer = r#"{"offer": {"id": 1, "account": 42, "to_account": 2, "expiry_unix_ms": 0}}"#;
        let mut world = read_import(format!("{EXAMPLE}{offer}").as_bytes()).unwrap();
        let messages = world.messages.values_mut().next().unwrap();
        let mut message = messages[0].clone();
        if let zinc_flux_ledger::MessageKind::Offer { offer, .. } = &mut message.kind {
            (offer.0, message.to_account) = (second_id, AccountId(3));
        }
        messages.push(message);
        export_world(&world)
    };
    read_import(&export_offers(2).unwrap()[..]).unwrap();
    let message = export_offers(1).map(drop).unwrap_err().to_string();
    assert!(
        message.contains("account 42 has two offers with id 1"),
        "{message}"
    );
}

#[test]
fn export_keeps_the_region_ids_of_a_world_that_has_used_the_greatest_one() {
    for (ids, removed_regions) in [
        (&[0, 2, 99_999_999][..], "[[1, 1]]"),
        (&[0, 1], "[[99999999, 99999999]]"),
        (&[0, 99_999_999], "[]"),
    ] {
        let mut lines = vec![
            format!(r#"{{"world": {{"name": "w", "removed_regions": {removed_regions}}}}}"#),
            r#"{"quantity": {"name": "ore"}}"#.to_owned(),
        ];
        let format_region =
            |id| format!(r#"{{"region": {{"id": {id}, "cell_count": 1, "tick_hz": 1}}}}"#);
        lines.extend(ids.iter().map(format_region));
        let world = read_import(lines.join("\n").as_bytes()).unwrap();
        let copy = read_import(&export_world(&world).unwrap()[..]).unwrap();
        assert_eq!(copy.topology, world.topology);
    }
}
