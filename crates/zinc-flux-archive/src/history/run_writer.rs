//! Writes one Parquet file from sorted blocks.
//!
//! Invariant: it holds one row group and a few parts of an upload in memory, whatever the file's size.

use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use bytes::Bytes;
use object_store::buffered::BufWriter;
use parquet::basic::{Compression, Encoding};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::TypePtr;
use tokio::io::AsyncWriteExt;
use tokio::task::spawn_blocking;

use super::RUN_DIRECTORY;
use super::block::{Block, COLUMNS, Field};
use crate::{Run, Writer};

/// A lookup reads one row group of each run, and the metadata of all.
const MAX_ROW_GROUP_ROW_COUNT: usize = 1 << 16;
const MAX_ROW_GROUP_BYTES: usize = 16 << 20;
const UPLOAD_PART_BYTES: usize = 8 << 20;
const CONCURRENT_PART_COUNT: usize = 3;
/// The metadata key of the comma-separated CRC-32 of each row group.
pub(super) const CHECKSUM_KEY: &str = "zinc_flux.row_group_checksums";

pub(super) static SCHEMA: LazyLock<TypePtr> = LazyLock::new(|| {
    let columns = String::from_iter(COLUMNS.map(|(declaration, _)| format!("{declaration};")));
    let schema = parse_message_type(&format!("message entry {{{columns}}}"));
    Arc::new(schema.expect("the schema is valid"))
});

/// Returns whether `block` should become a row group without further rows.
pub(super) fn is_row_group_full(block: &Block) -> bool {
    block.rows.len() >= MAX_ROW_GROUP_ROW_COUNT || block.count_bytes() >= MAX_ROW_GROUP_BYTES
}

fn build_properties() -> WriterProperties {
    let mut builder = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_offset_index_disabled(true)
        .set_data_page_row_count_limit(MAX_ROW_GROUP_ROW_COUNT)
        .set_statistics_enabled(EnabledStatistics::None);
    for (column, (_, field)) in SCHEMA.get_fields().iter().zip(COLUMNS) {
        let name = column.name();
        if matches!(name, "account" | "time" | "world") {
            builder = builder.set_column_statistics_enabled(name.into(), EnabledStatistics::Chunk);
        }
        if matches!(field, Field::Integer(_)) {
            builder = builder.set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
        }
        let is_repetitive = matches!(name, "cause" | "quantity" | "reason" | "caller");
        builder = builder.set_column_dictionary_enabled(name.into(), is_repetitive);
    }
    builder.build()
}

pub(super) struct RunWriter {
    run: Run,
    /// Absent while a blocking thread has it.
    encoder: Option<SerializedFileWriter<Vec<u8>>>,
    checksums: Vec<String>,
    upload: BufWriter,
}

impl RunWriter {
    /// Writes a new run, whose row groups `write_blocks` provides.
    pub async fn write_run(
        writer: &Writer,
        write_blocks: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<Run> {
        let path = writer.create_path(RUN_DIRECTORY, "parquet");
        let store = writer.get_location().store.clone();
        let encoder =
            SerializedFileWriter::new(Vec::new(), SCHEMA.clone(), build_properties().into())?;
        let mut run_writer = Self {
            upload: BufWriter::with_capacity(store, path.as_str().into(), UPLOAD_PART_BYTES)
                .with_max_concurrency(CONCURRENT_PART_COUNT),
            run: Run {
                path,
                size_bytes: 0,
                entry_count: 0,
                max_unix_time_ms: 0,
                batch_ranges: Vec::new(),
                pending_copy: None,
            },
            encoder: Some(encoder),
            checksums: Vec::new(),
        };
        run_writer.upload_output().await?;
        let result = async {
            write_blocks(&mut run_writer).await?;
            run_writer.write_footer().await
        };
        if let Err(error) = result.await {
            _ = run_writer.upload.abort().await;
            return Err(error);
        }
        run_writer.upload.shutdown().await?;
        Ok(run_writer.run)
    }

    /// Appends `block`, whose rows follow all earlier ones, as one row group.
    pub async fn write_block(&mut self, block: Block) -> Result<()> {
        let times = block.rows.iter().map(|row| row.get_unix_time_ms());
        let Some(max_unix_time_ms) = times.max() else {
            return Ok(());
        };
        self.run.max_unix_time_ms = self.run.max_unix_time_ms.max(max_unix_time_ms);
        self.run.entry_count += block.rows.len() as u64;
        let mut encoder = self.encoder.take().context("an earlier write has failed")?;
        let encode = move || encode_row_group(&mut encoder, block).map(|()| encoder);
        self.encoder = Some(spawn_blocking(encode).await??);
        let checksum = self.upload_output().await?;
        self.checksums.push(checksum.to_string());
        Ok(())
    }

    /// Uploads what the encoder has produced, and returns its checksum.
    async fn upload_output(&mut self) -> Result<u32> {
        let encoder = self
            .encoder
            .as_mut()
            .context("an earlier write has failed")?;
        encoder.flush()?;
        let bytes = Bytes::from(std::mem::take(encoder.inner_mut()));
        self.run.size_bytes += bytes.len() as u64;
        let checksum = crc32fast::hash(&bytes);
        self.upload.put(bytes).await?;
        Ok(checksum)
    }

    async fn write_footer(&mut self) -> Result<()> {
        let encoder = self
            .encoder
            .as_mut()
            .context("an earlier write has failed")?;
        let checksums = KeyValue::new(CHECKSUM_KEY.to_owned(), self.checksums.join(","));
        encoder.append_key_value_metadata(checksums);
        encoder.finish()?;
        self.upload_output().await.map(drop)
    }
}

fn encode_row_group(encoder: &mut SerializedFileWriter<Vec<u8>>, block: Block) -> Result<()> {
    /// The columns of this many rows are gathered while the rows are in the CPU cache.
    const SLICE_ROW_COUNT: usize = 1024;
    let bytes = Bytes::from(block.bytes);
    let mut columns = COLUMNS.map(|(_, field)| {
        let row_count = block.rows.len();
        let integer_count = if matches!(field, Field::Integer(_)) {
            row_count
        } else {
            0
        };
        (
            Vec::with_capacity(row_count),
            Vec::with_capacity(integer_count),
            Vec::with_capacity(row_count - integer_count),
        )
    });
    for rows in block.rows.chunks(SLICE_ROW_COUNT) {
        for ((_, field), (levels, integers, ranges)) in COLUMNS.iter().zip(&mut columns) {
            match *field {
                Field::Integer(field) => {
                    let values = rows.iter().map(|row| row.get_integer(field));
                    levels.extend(values.clone().map(|value| i16::from(value.is_some())));
                    integers.extend(values.flatten().map(u64::cast_signed));
                }
                Field::Binary(field) => {
                    let values = rows.iter().map(|row| row.get_range(field));
                    levels.extend(values.clone().map(|range| i16::from(!range.is_empty())));
                    ranges.extend(values.filter(|range| !range.is_empty()));
                }
            }
        }
    }
    let mut row_group = encoder.next_row_group()?;
    for (column_type, (levels, integers, ranges)) in SCHEMA.get_fields().iter().zip(columns) {
        let mut column = row_group.next_column()?.expect("the schema has the column");
        let levels = column_type.is_optional().then_some(&levels[..]);
        let values = ranges
            .into_iter()
            .map(|range| ByteArray::from(bytes.slice(range)));
        match column.untyped() {
            ColumnWriter::Int64ColumnWriter(writer) => writer.write_batch(&integers, levels, None),
            ColumnWriter::ByteArrayColumnWriter(writer) => {
                writer.write_batch(&Vec::from_iter(values), levels, None)
            }
            ColumnWriter::FixedLenByteArrayColumnWriter(writer) => {
                writer.write_batch(&Vec::from_iter(values.map(Into::into)), levels, None)
            }
            _ => unreachable!("the schema has no other type"),
        }?;
        column.close()?;
    }
    row_group.close()?;
    Ok(())
}
