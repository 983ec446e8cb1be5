//! Reads the records of an import file in the order of their dependencies.
//!
//! Invariant: accounts and their state are never all in memory. The file is read up to three times instead.

use std::collections::BTreeSet;
use std::io::BufRead;
use std::sync::mpsc;

use anyhow::{Context, Result, anyhow};

use super::WorldBuilder;
use super::record::Record;

/// The lines that one message of the parsing thread holds.
const BATCH_BYTES: usize = 256 << 10;

/// Adds the records of the file, which each clone of `reader` reads from its start.
pub(super) fn read_records(
    reader: impl BufRead + Clone + Send,
    mut builder: WorldBuilder,
) -> Result<WorldBuilder> {
    let mut records = Vec::new();
    let is_definition =
        |_, text: &str| !(text.starts_with(r#"{"account""#) || text.starts_with(r#"{"state""#));
    parse_lines(reader.clone(), is_definition, |line_number, record| {
        if !matches!(record, Record::Account(_) | Record::State(_)) {
            records.push((line_number, record));
        }
        Ok(())
    })?;
    records.sort_by_key(|(_, record)| record.get_dependency_order());
    let definition_count = records
        .partition_point(|(_, record)| !matches!(record, Record::Offer(_) | Record::Transfer(_)));
    let messages = records.split_off(definition_count);
    let parsed_lines = BTreeSet::from_iter(records.iter().chain(&messages).map(|record| record.0));
    for (line_number, record) in records {
        builder.add_line(line_number, record)?;
    }
    let mut postponed_lines = Vec::new();
    let is_contents = |line_number, _: &str| !parsed_lines.contains(&line_number);
    parse_lines(reader.clone(), is_contents, |line_number, record| {
        if builder.lacks_owner(&record) {
            postponed_lines.push(line_number);
            return Ok(());
        }
        builder.add_line(line_number, record)
    })?;
    if !postponed_lines.is_empty() {
        let is_postponed =
            |line_number, _: &str| postponed_lines.binary_search(&line_number).is_ok();
        parse_lines(reader, is_postponed, |line_number, record| {
            builder.add_line(line_number, record)
        })?;
    }
    for (line_number, record) in messages {
        builder.add_line(line_number, record)?;
    }
    Ok(builder)
}

/// Passes the record of each line that `is_selected` to `handle_record`. Another thread parses them.
fn parse_lines(
    mut reader: impl BufRead + Send,
    is_selected: impl Fn(usize, &str) -> bool + Send,
    mut handle_record: impl FnMut(usize, Record) -> Result<()>,
) -> Result<()> {
    let (sender, batches) = mpsc::sync_channel(4);
    let send_batches = move || {
        let (mut line, mut batch, mut batch_bytes) = (String::new(), Vec::new(), 0);
        for line_number in 1_usize.. {
            line.clear();
            let result = reader.read_line(&mut line).map_err(anyhow::Error::from);
            let is_end = !result.as_ref().is_ok_and(|&byte_count| byte_count > 0);
            let text = line.trim_start_matches('\u{feff}').trim_end();
            if result.is_err() || (!text.is_empty() && is_selected(line_number, text)) {
                batch.push((line_number, result.and_then(|_| parse_record(text))));
                batch_bytes += text.len();
            }
            if is_end || batch_bytes >= BATCH_BYTES {
                batch_bytes = 0;
                if sender.send(std::mem::take(&mut batch)).is_err() || is_end {
                    return;
                }
            }
        }
    };
    std::thread::scope(|scope| {
        std::thread::Builder::new().spawn_scoped(scope, send_batches)?;
        batches
            .into_iter()
            .flatten()
            .try_for_each(|(line_number, record)| {
                handle_record(
                    line_number,
                    record.with_context(|| format!("line {line_number}"))?,
                )
            })
    })
}

fn parse_record(text: &str) -> Result<Record> {
    if let Ok(record) = serde_json::from_str(text) {
        return Ok(record);
    }
    // serde_json counts lines within `text`, so its line number is always 1.
    let describe_error = |error: &serde_json::Error| {
        error
            .to_string()
            .replace(" at line 1 column ", " at column ")
    };
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let record =
        serde_path_to_error::deserialize(&mut deserializer).map_err(|error| {
            match error.path().iter().next() {
                Some(_) => anyhow!("{}: {}", error.path(), describe_error(error.inner())),
                None => anyhow!(
                    "expected one record per line, such as {{\"region\": {{...}}}}: {}",
                    describe_error(error.inner())
                ),
            }
        })?;
    deserializer
        .end()
        .map_err(|error| anyhow!("{}; expected one record per line", describe_error(&error)))?;
    Ok(record)
}
