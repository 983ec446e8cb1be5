//! Tells readers without the manifest which entries a restore has undone.
//!
//! Invariant: each world has one immutable file, which states the discarded entries while that world
//! is current. A writer that has been superseded therefore cannot bring an outdated list back.

use std::sync::Arc;

use anyhow::Result;
use parquet::data_type::Int64Type;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::Writer;

const SCHEMA: &str = "message discarded {
    required int64 successor;
    required int64 world;
    required int64 region;
    required int64 first_sequence (INTEGER(64,false));
}";

/// Writes the file of the current world under `discarded/`.
pub async fn publish_discarded_sequences(writer: &Writer) -> Result<()> {
    let (successor, sequences) = {
        let manifest = writer.get_manifest();
        (
            manifest.get_current_world(),
            manifest.find_discarded_sequences(),
        )
    };
    let rows = sequences.into_iter().map(|((world, region), sequence)| {
        [
            successor as i64,
            world as i64,
            region.into(),
            sequence.cast_signed(),
        ]
    });
    // This row matches no entry. It makes `max(successor)` the current world, even if that discards nothing.
    let rows = Vec::from_iter(rows.chain([[successor as i64, -1, -1, 0]]));
    let schema = Arc::new(parse_message_type(SCHEMA)?);
    let mut encoder = SerializedFileWriter::new(Vec::new(), schema, Default::default())?;
    let mut row_group = encoder.next_row_group()?;
    for index in 0..rows[0].len() {
        let mut column = row_group.next_column()?.expect("the schema has the column");
        let values = Vec::from_iter(rows.iter().map(|row| row[index]));
        column
            .typed::<Int64Type>()
            .write_batch(&values, None, None)?;
        column.close()?;
    }
    row_group.close()?;
    let path = format!("discarded/{successor:04}.parquet");
    (writer
        .get_location()
        .create_object(&path, encoder.into_inner()?.into()))
    .await?;
    Ok(())
}
