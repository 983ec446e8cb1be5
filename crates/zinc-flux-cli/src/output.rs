//! Tables and JSON on standard output, and progress bars on standard error.

use std::fmt::Display;
use std::io::{ErrorKind, Write, stdout};
use std::time::Duration;

use anyhow::{Context, Result};
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

/// Prints `text`, and returns whether the reader is still connected.
pub fn try_print_line(text: impl Display) -> Result<bool> {
    match writeln!(stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => result
            .map(|()| true)
            .context("cannot write to standard output"),
    }
}

/// Prints `text`. A closed pipe is not an error, so that it cannot change an audit's exit code.
pub fn print_line(text: impl Display) -> Result<()> {
    try_print_line(text).map(drop)
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}

pub fn print_table<Row: IntoIterator<Item = String>>(
    header: &[&str],
    rows: impl IntoIterator<Item = Row>,
) -> Result<()> {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header);
    for row in rows {
        table.add_row(row.into_iter().map(|text| escape_control_characters(&text)));
    }
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    print_line(table.trim_fmt())
}

/// Keeps text from clients, such as a reason, from controlling the operator's terminal.
pub fn escape_control_characters(text: &str) -> String {
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

/// Joins up to 20 items with commas, and counts the others.
pub fn format_list<T: Display>(items: impl IntoIterator<Item = T>) -> String {
    let mut items = items.into_iter();
    let listed_items: Vec<_> = items
        .by_ref()
        .take(20)
        .map(|item| item.to_string())
        .collect();
    match items.count() {
        0 if listed_items.is_empty() => "-".to_owned(),
        0 => listed_items.join(","),
        other_count => format!("{} and {other_count} more", listed_items.join(",")),
    }
}

/// Like [`format_list`], but writes three or more consecutive IDs as a range.
pub fn format_ids(ids: impl IntoIterator<Item = u32>) -> String {
    let ids = Vec::from_iter(ids);
    let runs = ids.chunk_by(|&id, &next_id| id.checked_add(1) == Some(next_id));
    format_list(runs.map(|run| match run {
        [first, _, .., last] => format!("{first}-{last}"),
        _ => format_list(run),
    }))
}

/// Returns a bar, or a spinner without `length`. It is drawn only on a terminal.
pub fn start_progress_bar(label: &str, length: Option<usize>) -> ProgressBar {
    let (bar, template) = match length {
        Some(length) => (
            ProgressBar::new(length as u64),
            "{prefix} [{bar:30}] {pos}/{len}, {eta} left {wide_msg}",
        ),
        None => (
            ProgressBar::new_spinner(),
            "{spinner} {prefix} ({elapsed}) {wide_msg}",
        ),
    };
    let style = ProgressStyle::with_template(template)
        .expect("the template is valid")
        .progress_chars("=> ");
    let bar = bar
        .with_style(style)
        .with_prefix(label.to_owned())
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

#[test]
fn consecutive_ids_form_ranges() {
    assert_eq!(format_ids([0, 1, 3].into_iter().chain(5..60)), "0,1,3,5-59");
}
