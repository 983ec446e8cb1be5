//! Command-line overrides of TOML documents.
//!
//! Invariant: an override only edits the document; unknown keys and wrong types are rejected when
//! the document is deserialized, exactly as if the file contained them.

use toml::{Table, Value};

use super::WorkloadError;

/// Applies `assignment`, such as `run.seed=7` or `faults.0.at_s=2.5`, to `document`.
///
/// A value that is not valid TOML is a string, so `ticks.phase=random` needs no quotes.
pub fn apply_override(document: &mut Value, assignment: &str) -> Result<(), WorkloadError> {
    let create_error = |reason: String| WorkloadError::Override {
        assignment: assignment.to_owned(),
        reason,
    };
    let (path, text) = assignment
        .split_once('=')
        .ok_or_else(|| create_error("expected KEY=VALUE".to_owned()))?;
    let mut current = document;
    for key in path.trim().split('.') {
        current = match current {
            Value::Table(table) => table.entry(key).or_insert(Value::Table(Table::new())),
            Value::Array(array) => {
                let length = array.len();
                let element = key
                    .parse()
                    .ok()
                    .and_then(|index: usize| array.get_mut(index));
                element.ok_or_else(|| {
                    create_error(format!(
                        "{key:?} is not an index of an array of length {length}"
                    ))
                })?
            }
            _ => {
                return Err(create_error(format!(
                    "the parent of {key:?} is not a table"
                )));
            }
        };
    }
    let text = text.trim();
    *current = text.parse().unwrap_or_else(|_| Value::from(text));
    Ok(())
}
