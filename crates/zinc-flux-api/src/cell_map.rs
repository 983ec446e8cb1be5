//! Reads the cell map of a removal from CSV.
//!
//! Invariant: a file is accepted only if its header names both columns, and its rows name each cell
//! from 0 to the highest exactly once. Neither the order of the columns nor a gap is ever guessed.

use csv::{ReaderBuilder, StringRecord, Trim};
use zinc_flux_ledger::limits::MAX_CELL_COUNT;

const COLUMN_NAMES: [&str; 2] = ["cell", "heir_cell"];
/// Spreadsheets use any of these, depending on the locale.
const DELIMITERS: [u8; 3] = *b",;\t";

/// Why a file is no cell map.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum CellMapError {
    #[error("the file is not UTF-8 text; save it as CSV in UTF-8")]
    Encoding(#[from] std::str::Utf8Error),
    #[error("no row is the header `cell,heir_cell`; add it above the rows")]
    MissingHeader,
    #[error("line {line}: the header has several columns `{column}`")]
    RepeatedColumn { line: usize, column: &'static str },
    #[error("line {line}: {field_count} fields, but the header has {column_count}")]
    ExcessFields {
        line: usize,
        field_count: usize,
        column_count: usize,
    },
    #[error(
        "line {line}: {column} is {value:?}; expected an integer from 0 to {}, without separators",
        MAX_CELL_COUNT - 1
    )]
    InvalidCell {
        line: usize,
        column: &'static str,
        value: String,
    },
    #[error("line {line}: cell {cell} already has a row")]
    RepeatedCell { line: usize, cell: u32 },
    #[error("cell {0} has no row; map each cell of the removed region")]
    MissingCell(usize),
    #[error(transparent)]
    Syntax(#[from] csv::Error),
}

/// Returns the heir's cell for each cell of the removed region, from CSV with the columns `cell` and
/// `heir_cell`. Other columns, empty rows and the rows above the header are ignored.
pub fn parse_cell_map(bytes: &[u8]) -> Result<Vec<u32>, CellMapError> {
    let text = str::from_utf8(bytes)?;
    for delimiter in DELIMITERS {
        let mut rows = ReaderBuilder::new()
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .trim(Trim::All)
            .from_reader(bytes)
            .into_records();
        while let Some(row) = rows.next().transpose()? {
            if let Some(header) = Header::parse_row(text, &row)? {
                return header.parse_rows(rows);
            }
        }
    }
    Err(CellMapError::MissingHeader)
}

struct Header<'a> {
    text: &'a str,
    /// The index of each of [`COLUMN_NAMES`].
    column_indexes: [usize; 2],
    column_count: usize,
}

impl<'a> Header<'a> {
    fn parse_row(text: &'a str, row: &StringRecord) -> Result<Option<Self>, CellMapError> {
        let list_indexes = |name: &'static str| {
            (0..row.len()).filter(move |&index| row[index].eq_ignore_ascii_case(name))
        };
        let [Some(first), Some(second)] = COLUMN_NAMES.map(|name| list_indexes(name).next()) else {
            return Ok(None);
        };
        if let Some(column) = (COLUMN_NAMES.into_iter()).find(|name| list_indexes(name).count() > 1)
        {
            let line = compute_line_number(text, row);
            return Err(CellMapError::RepeatedColumn { line, column });
        }
        Ok(Some(Self {
            text,
            column_indexes: [first, second],
            column_count: row.len(),
        }))
    }

    fn parse_rows(
        &self,
        rows: impl Iterator<Item = csv::Result<StringRecord>>,
    ) -> Result<Vec<u32>, CellMapError> {
        let mut heir_cells = Vec::new();
        for row in rows {
            let row = row?;
            if row.iter().all(str::is_empty) {
                continue;
            }
            if (row.iter().skip(self.column_count)).any(|field| !field.is_empty()) {
                return Err(CellMapError::ExcessFields {
                    line: compute_line_number(self.text, &row),
                    field_count: row.len(),
                    column_count: self.column_count,
                });
            }
            let (cell, heir_cell) = (self.parse_cell(&row, 0)?, self.parse_cell(&row, 1)?);
            heir_cells.resize(heir_cells.len().max(cell as usize + 1), None);
            if heir_cells[cell as usize].replace(heir_cell).is_some() {
                let line = compute_line_number(self.text, &row);
                return Err(CellMapError::RepeatedCell { line, cell });
            }
        }
        (0..heir_cells.len().max(1))
            .map(|cell| (heir_cells.get(cell).copied().flatten()).ok_or(cell))
            .collect::<Result<_, _>>()
            .map_err(CellMapError::MissingCell)
    }

    /// Parses the field of `row` in the column at `name_index` of [`COLUMN_NAMES`].
    fn parse_cell(&self, row: &StringRecord, name_index: usize) -> Result<u32, CellMapError> {
        let value = row.get(self.column_indexes[name_index]).unwrap_or_default();
        (value.parse().ok())
            .filter(|&cell: &u32| (cell as usize) < MAX_CELL_COUNT)
            .ok_or_else(|| CellMapError::InvalidCell {
                line: compute_line_number(self.text, row),
                column: COLUMN_NAMES[name_index],
                value: value.chars().take(40).collect(),
            })
    }
}

/// A row's own position precedes the line terminators and the empty lines before it.
fn compute_line_number(text: &str, row: &StringRecord) -> usize {
    let offset = row.position().map_or(0, |position| position.byte()) as usize;
    let row_text = (text.get(offset..).unwrap_or_default()).trim_start_matches(['\r', '\n']);
    let preceding_text = text[..text.len() - row_text.len()].replace("\r\n", "\n");
    preceding_text.matches(['\r', '\n']).count() + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_from_editors_and_spreadsheets_read_like_a_clean_one() {
        for text in [
            "cell,heir_cell\n0,5\n1,7\n2,5\n",
            "\u{feff}cell,heir_cell\r\n\r\n2,5\r\n 0 , 5\r\n,\r\n1,7",
            "South;;\rHeir_Cell;note;Cell\r\"5\";\"a;b\";0\r7;;1\r5;;2;\r",
            "cell\their_cell\n0\t5\n1\t7\n2\t5\n",
        ] {
            assert_eq!(parse_cell_map(text.as_bytes()).unwrap(), [5, 7, 5]);
        }
    }

    #[test]
    fn errors_name_their_cause() {
        for (bytes, expected_text) in [
            (&b"0,5\n1,7\n"[..], "header `cell,heir_cell`"),
            (b"\xff\xfec\0", "not UTF-8"),
            (b"cell,heir_cell\n", "cell 0 has no row"),
            (b"cell,heir_cell\n0,5\n2,5\n", "cell 1 has no row"),
            (b"cell,heir_cell\r\n0,5\r\n\r\n0,6\r\n", "line 4: cell 0"),
            (b"cell,heir_cell\n0,1,024\n", "line 2: 3 fields"),
            (b"cell;heir_cell\n0;1.024\n", "heir_cell is \"1.024\""),
            (b"cell,heir_cell\n0\n", "line 2: heir_cell is \"\""),
            (b"cell,heir_cell\n4194304,0\n", "cell is \"4194304\""),
            (b"cell,heir_cell,cell\n", "several columns `cell`"),
        ] {
            let message = parse_cell_map(bytes).unwrap_err().to_string();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
