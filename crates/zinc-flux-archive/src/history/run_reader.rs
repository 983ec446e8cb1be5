//! Reads the row groups of a run.
//!
//! Invariant: a row group is decoded only if it matches its checksum.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::{ByteArray, DataType};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::file::statistics::Statistics;
use tokio::task::spawn_blocking;

use super::block::{BINARY_COUNT, Block, COLUMNS, Field, Row};
use super::run_writer::{CHECKSUM_KEY, SCHEMA};
use crate::{Location, Run};

/// The size of the first read, which holds all metadata of a small run.
const TAIL_BYTES: u64 = 64 << 10;
/// The size of the metadata's length and the magic number.
const FOOTER_BYTES: usize = 8;

pub(super) struct RunReader {
    location: Location,
    path: String,
    metadata: Arc<ParquetMetaData>,
    checksums: Vec<u32>,
}

impl RunReader {
    pub async fn open(location: &Location, run: &Run) -> Result<Self> {
        let open = async {
            let reader = Self::read_metadata(location, run).await?;
            ensure!(
                reader.count_entries()? == run.entry_count,
                "its metadata does not match the manifest"
            );
            Ok(reader)
        };
        (open.await).with_context(|| format!("cannot read {}", run.path))
    }

    /// Returns the number of entries in the file of `run`, whatever its `entry_count` says.
    pub async fn read_entry_count(location: &Location, run: &Run) -> Result<u64> {
        Self::read_metadata(location, run).await?.count_entries()
    }

    fn count_entries(&self) -> Result<u64> {
        let groups = self.metadata.row_groups().iter();
        Ok((groups
            .map(|group| i128::from(group.num_rows()))
            .sum::<i128>())
        .try_into()?)
    }

    async fn read_metadata(location: &Location, run: &Run) -> Result<Self> {
        let read_tail = |byte_count: u64| {
            let range = run.size_bytes.saturating_sub(byte_count)..run.size_bytes;
            location.read_range(&run.path, range)
        };
        let tail = read_tail(TAIL_BYTES).await;
        // A store reports a range beyond a truncated file like any other failure.
        if tail.is_err() {
            let size_bytes = location.get_size(&run.path).await?;
            ensure!(
                size_bytes == run.size_bytes,
                "it has {size_bytes} bytes, not {}",
                run.size_bytes
            );
        }
        let mut tail = tail?;
        let footer = tail
            .last_chunk::<FOOTER_BYTES>()
            .context("it has no footer")?;
        let tail_bytes = (&footer[..]).get_u32_le() as usize + FOOTER_BYTES;
        if tail_bytes > tail.len() {
            tail = read_tail(tail_bytes as u64).await?;
        }
        let start = (tail.len().checked_sub(tail_bytes)).context("its footer is invalid")?;
        let decode =
            move || ParquetMetaDataReader::decode_metadata(&tail[start..tail.len() - FOOTER_BYTES]);
        let metadata = spawn_blocking(decode).await??;
        let columns = metadata.file_metadata().schema().get_fields().iter();
        let describe_column = |column: &parquet::schema::types::TypePtr| {
            (column.name().to_owned(), column.is_optional())
        };
        ensure!(
            columns
                .map(describe_column)
                .eq(SCHEMA.get_fields().iter().map(describe_column)),
            "it has another schema"
        );
        let mut pairs = metadata
            .file_metadata()
            .key_value_metadata()
            .into_iter()
            .flatten();
        let checksums = pairs.find(|pair| pair.key == CHECKSUM_KEY);
        let checksums = checksums
            .and_then(|pair| pair.value.as_deref())
            .unwrap_or("");
        let checksums = Vec::from_iter(checksums.split(',').flat_map(str::parse));
        ensure!(
            checksums.len() == metadata.num_row_groups(),
            "a row group has no checksum"
        );
        Ok(Self {
            location: location.clone(),
            path: run.path.clone(),
            metadata: metadata.into(),
            checksums,
        })
    }

    pub fn count_row_groups(&self) -> usize {
        self.checksums.len()
    }

    /// Returns whether row group `index` may have entries of `account`.
    pub fn may_hold_account(&self, index: usize, account: u64) -> bool {
        let Some(Statistics::Int64(statistics)) =
            self.metadata.row_group(index).column(0).statistics()
        else {
            return true;
        };
        (statistics.min_opt()).is_none_or(|min| min.cast_unsigned() <= account)
            && (statistics.max_opt()).is_none_or(|max| account <= max.cast_unsigned())
    }

    /// Reads row group `index`, or only its rows of `account`.
    pub async fn read_block(&self, index: usize, account: Option<u64>) -> Result<Block> {
        let read = async {
            let columns = self.metadata.row_group(index).columns();
            let ranges = columns.iter().map(|column| {
                let offset = (column.dictionary_page_offset()).unwrap_or(column.data_page_offset());
                Ok((
                    u64::try_from(offset)?,
                    u64::try_from(column.compressed_size())?,
                ))
            });
            let ranges: Vec<_> = ranges.collect::<Result<_>>()?;
            let offset = ranges.iter().map(|range| range.0).min().unwrap_or(0);
            let end_offset = ranges
                .iter()
                .map(|range| range.0 + range.1)
                .max()
                .unwrap_or(0);
            let bytes = self
                .location
                .read_range(&self.path, offset..end_offset)
                .await?;
            let (metadata, checksum) = (self.metadata.clone(), self.checksums[index]);
            let decode = move || {
                ensure!(
                    crc32fast::hash(&bytes) == checksum,
                    "the checksum does not match"
                );
                decode_row_group(
                    metadata.row_group(index),
                    FileRange { offset, bytes }.into(),
                    account,
                )
            };
            spawn_blocking(decode).await?
        };
        (read.await).with_context(|| format!("cannot read row group {index} of {}", self.path))
    }
}

/// A part of a file, addressed by the file's offsets.
struct FileRange {
    offset: u64,
    bytes: Bytes,
}

impl Length for FileRange {
    fn len(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

impl ChunkReader for FileRange {
    type T = <Bytes as ChunkReader>::T;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        self.bytes.get_read(start.wrapping_sub(self.offset))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.bytes
            .get_bytes(start.wrapping_sub(self.offset), length)
    }
}

/// The values of one column that are not null, and which rows have one.
struct Column<T> {
    levels: Vec<i16>,
    values: std::vec::IntoIter<T>,
}

impl<T> Default for Column<T> {
    fn default() -> Self {
        Self {
            levels: Vec::new(),
            values: Default::default(),
        }
    }
}

impl<T> Column<T> {
    fn read<D: DataType<T: Into<T>>>(
        mut reader: ColumnReaderImpl<D>,
        rows: &Range<usize>,
    ) -> Result<Self> {
        let (mut levels, mut values) = (Vec::new(), Vec::new());
        reader.skip_records(rows.start)?;
        let (row_count, ..) =
            reader.read_records(rows.len(), Some(&mut levels), None, &mut values)?;
        ensure!(
            row_count == rows.len(),
            "a column has only {row_count} rows"
        );
        let values = Vec::from_iter(values.into_iter().map(Into::into)).into_iter();
        Ok(Self { levels, values })
    }

    /// Returns the value of the next row, which has `index`. A required column has no levels.
    fn take_value(&mut self, index: usize) -> Option<T> {
        (self.levels.get(index) != Some(&0)).then(|| self.values.next())?
    }
}

fn decode_row_group(
    group: &RowGroupMetaData,
    file: Arc<FileRange>,
    account: Option<u64>,
) -> Result<Block> {
    let mut rows = 0..usize::try_from(group.num_rows())?;
    let row_count = rows.end;
    let open_column = |index: usize| {
        let pages = SerializedPageReader::new(file.clone(), group.column(index), row_count, None)?;
        anyhow::Ok(get_column_reader(
            group.schema_descr().column(index),
            Box::new(pages),
        ))
    };
    let mut block = Block::default();
    if let (Some(account), ColumnReader::Int64ColumnReader(reader)) = (account, open_column(0)?) {
        let accounts = Column::<i64>::read(reader, &rows)?.values;
        let accounts = accounts.as_slice();
        rows = accounts.partition_point(|other| other.cast_unsigned() < account)
            ..accounts.partition_point(|other| other.cast_unsigned() <= account);
        if rows.is_empty() {
            return Ok(block);
        }
    }
    let mut integer_columns = Vec::new();
    let mut binary_columns: [Column<ByteArray>; BINARY_COUNT] = Default::default();
    for (index, (declaration, field)) in COLUMNS.into_iter().enumerate() {
        match (field, open_column(index)?) {
            (Field::Integer(field), ColumnReader::Int64ColumnReader(reader)) => {
                integer_columns.push((field, Column::<i64>::read(reader, &rows)?));
            }
            (Field::Binary(field), ColumnReader::ByteArrayColumnReader(reader)) => {
                binary_columns[field as usize] = Column::read(reader, &rows)?;
            }
            (Field::Binary(field), ColumnReader::FixedLenByteArrayColumnReader(reader)) => {
                binary_columns[field as usize] = Column::read(reader, &rows)?;
            }
            _ => bail!("column {index} is not `{declaration}`"),
        }
    }
    block.rows.reserve(rows.len());
    let values = binary_columns
        .iter()
        .flat_map(|column| column.values.as_slice());
    block.bytes.reserve(values.map(ByteArray::len).sum());
    for index in 0..rows.len() {
        let mut row = Row::default();
        for (field, column) in &mut integer_columns {
            row.set_integer(*field, column.take_value(index).map(i64::cast_unsigned));
        }
        let values = binary_columns
            .each_mut()
            .map(|column| column.take_value(index));
        block.push_row(
            row,
            values
                .each_ref()
                .map(|value| value.as_ref().map_or(&[][..], ByteArray::data)),
        );
    }
    Ok(block)
}
