//! `archive list` and `history`.

use std::collections::BTreeMap;

use anyhow::Result;
use indicatif::HumanBytes;
use serde_json::json;
use zinc_flux_archive::history::{AccountHistory, Entry, read_account_history};
use zinc_flux_archive::{Gap, Location, Manifest, format_time};

use crate::arguments::HistoryArguments;
use crate::output::{format_ids, format_list, print_json, print_line, print_table, try_print_line};

pub async fn print_archive(location: &Location, is_json: bool) -> Result<()> {
    let manifest = Manifest::load_existing(location).await?;
    let entry_count =
        (manifest.runs.iter()).fold(0, |count, run| run.entry_count.saturating_add(count));
    if is_json {
        return print_archive_json(&manifest, entry_count);
    }
    let rows = manifest.cuts.iter().map(|cut| {
        let [size, added_size] =
            [cut.size_bytes, cut.added_bytes].map(|bytes| HumanBytes(bytes).to_string());
        [
            format_time(cut.unix_time_ms),
            cut.world.to_string(),
            size,
            added_size,
        ]
    });
    print_table(&["TIME", "WORLD", "SIZE", "ADDED"], rows)?;
    for (index, world) in manifest.worlds.iter().enumerate() {
        let origin = world
            .parent
            .as_ref()
            .map(|parent| match parent.cut_unix_time_ms {
                Some(time_ms) => format!(
                    ", restored from world {} at {}",
                    parent.world,
                    format_time(time_ms)
                ),
                None if manifest.worlds[parent.world].id == world.id => {
                    ", recorded again after `archive stop`".to_owned()
                }
                None => format!(", salvaged from world {}", parent.world),
            });
        print_line(format!(
            "World {index} is {}{}.",
            world.id.escape_debug(),
            origin.unwrap_or_default()
        ))?;
    }
    print_line(format!(
        "The history has {entry_count} entries and {} gaps.",
        manifest.gaps.len()
    ))?;
    (manifest.gaps.iter()).try_for_each(|gap| print_line(format!("Gap: {}", describe_gap(gap))))
}

fn print_archive_json(manifest: &Manifest, entry_count: u64) -> Result<()> {
    let cuts = manifest.cuts.iter().map(|cut| {
        json!({
            "time": format_time(cut.unix_time_ms),
            "start_time": format_time(cut.start_unix_time_ms),
            "world": cut.world,
            "size_bytes": cut.size_bytes,
            "added_bytes": cut.added_bytes,
        })
    });
    let worlds = manifest.worlds.iter().map(|world| {
        let parent = world.parent.as_ref();
        json!({
            "id": world.id,
            "parent": parent.map(|parent| parent.world),
            "restored_time": parent.and_then(|parent| parent.cut_unix_time_ms).map(format_time),
        })
    });
    let gaps = manifest.gaps.iter().map(|gap| {
        json!({
            "world": gap.world,
            "start_time": format_time(gap.start_unix_time_ms),
            "end_time": format_time(gap.end_unix_time_ms),
            "sequences": gap.sequences,
        })
    });
    print_json(&json!({
        "cuts": Vec::from_iter(cuts),
        "worlds": Vec::from_iter(worlds),
        "entry_count": entry_count,
        "gaps": Vec::from_iter(gaps),
    }))
}

fn describe_gap(gap: &Gap) -> String {
    let [start_time, end_time] = [gap.start_unix_time_ms, gap.end_unix_time_ms].map(format_time);
    let loss = match gap.sequences.is_empty() {
        true => "may lack entries".to_owned(),
        false => format!(
            "lacks entries of regions {}",
            format_ids(gap.sequences.keys().copied())
        ),
    };
    format!(
        "world {} {loss} from about {start_time} to {end_time}",
        gap.world
    )
}

pub async fn print_history(arguments: &HistoryArguments) -> Result<()> {
    let min_time_ms = arguments.since.unwrap_or(0);
    let AccountHistory {
        entries,
        withheld_count,
        manifest,
    } = read_account_history(&arguments.location, arguments.account, min_time_ms).await?;
    if withheld_count > 0 {
        eprintln!(
            "warning: the {withheld_count} latest entries are omitted, because an earlier one in another region is not archived yet"
        );
    }
    for gap in manifest
        .gaps
        .iter()
        .filter(|gap| gap.end_unix_time_ms >= min_time_ms)
    {
        eprintln!("warning: {}", describe_gap(gap));
    }
    if !arguments.json {
        let header = [
            "TIME",
            "REGION",
            "CAUSE",
            "QUANTITY",
            "AMOUNT",
            "BALANCE",
            "COUNTERPARTY",
            "DETAILS",
            "MEMO",
        ];
        return print_table(&header, entries.into_iter().map(format_entry));
    }
    for entries in entries.chunks(1024) {
        let lines: Vec<_> = entries
            .iter()
            .map(serde_json::to_string)
            .collect::<Result<_, _>>()?;
        if !try_print_line(lines.join("\n"))? {
            break;
        }
    }
    Ok(())
}

fn format_entry(entry: Entry) -> [String; 9] {
    let label_values = |values: BTreeMap<&str, Option<String>>| {
        format_list(
            values
                .into_iter()
                .filter_map(|(label, value)| Some(format!("{label} {}", value?))),
        )
    };
    let counterparty = label_values(BTreeMap::from([
        (
            "account",
            entry.counterparty_account.map(|id| id.to_string()),
        ),
        ("cell", entry.counterparty_cell.map(|id| id.to_string())),
        ("region", entry.counterparty_region.map(|id| id.to_string())),
    ]));
    let details = label_values(BTreeMap::from([
        ("reason", entry.reason),
        ("entry", entry.entry_key),
        ("offer", entry.offer.map(|id| id.to_string())),
        ("by", entry.caller),
    ]));
    [
        format_time(entry.unix_time_ms),
        entry.region.to_string(),
        entry.cause
            + if entry.is_discarded {
                " (discarded)"
            } else {
                ""
            },
        format_list(entry.quantity),
        format!("{:+}", entry.amount.0),
        format_list(entry.balance),
        counterparty,
        details,
        entry.memo.unwrap_or_default(),
    ]
}
