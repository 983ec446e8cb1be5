//! `export`: the whole world as an import file.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, ensure};

use super::audit::take_backup;
use crate::arguments::{Connection, ExportArguments};
use crate::atomic_file::AtomicFile;
use crate::backup_file::Backup;
use crate::import::write_export;
use crate::output::print_line;
use crate::temporary_file::create_temporary_file;
use crate::world_source::open_file;

/// Longer than a world record, whose host parameters JSON may escape sixfold.
const MAX_HEADER_BYTES: u64 = 4 << 20;

pub async fn export_world(arguments: &ExportArguments) -> Result<()> {
    let path = &arguments.file;
    let mut file = AtomicFile::create(path)?;
    ensure!(
        !path.exists() || is_empty_or_export(path)?,
        "{} exists and is not an export; choose another path",
        path.display()
    );
    let backup = match &arguments.backup {
        Some(backup_path) => load_backup(backup_path)?,
        None => {
            download_backup(
                &crate::blob_file::get_directory(path)?,
                &arguments.connection,
            )
            .await?
        }
    };
    write_export(&backup, &mut |line| file.write_bytes(line))?;
    file.commit_file()?;
    print_line(format!(
        "Exported {} regions at epoch {} to {}.",
        backup.sections.len(),
        backup.header.epoch,
        path.display()
    ))
}

/// Takes a backup, by way of a temporary file in `directory`.
pub async fn download_backup(directory: &Path, connection: &Connection) -> Result<Backup> {
    let backup_file = create_temporary_file(directory)?;
    take_backup(backup_file.path(), connection).await?;
    load_backup(backup_file.path())
}

fn load_backup(path: &Path) -> Result<Backup> {
    open_file("backup", path, Backup::verify_file)
}

fn is_empty_or_export(path: &Path) -> Result<bool> {
    let reader = std::io::BufReader::new(File::open(path)?.take(MAX_HEADER_BYTES));
    let mut records =
        serde_json::Deserializer::from_reader(reader).into_iter::<serde_json::Value>();
    Ok(records.next().is_none_or(|record| {
        record.is_ok_and(|record| record["world"]["exported_from"].is_string())
    }))
}
