//! `restore --from`: turns an archived cut into a verified input.
//!
//! Invariant: the whole cut is downloaded and verified before any node changes.

use std::path::Path;

use anyhow::{Context, Result};
use zinc_flux_archive::cuts::{StoredCut, run_pinned};
use zinc_flux_archive::{Location, Manifest, format_time};

use crate::arguments::LogFormat;
use crate::backup_file::Backup;
use crate::blob_file::BlobFile;
use crate::commands::run_node::install_logger;
use crate::output::{escape_control_characters, format_list, print_line, start_progress_bar};
use crate::world_source::WorldSource;

/// Loads the last cut at or before `unix_time_ms`. Its temporary file is in the working directory.
pub async fn load_archived_cut(
    location: &Location,
    unix_time_ms: Option<u64>,
) -> Result<WorldSource> {
    let _log_guard = install_logger(LogFormat::Text);
    // A location without an archive gets no pin.
    Manifest::load_existing(location).await?;
    let file = tempfile::tempfile_in(Path::new(".")).or_else(|_| tempfile::tempfile());
    let file = file.context("cannot create a temporary file")?;
    let download_cut = async {
        let manifest = Manifest::load_existing(location).await?;
        let first_time_ms = manifest.cuts.iter().map(|cut| cut.unix_time_ms).min();
        let first_time_ms = first_time_ms.with_context(|| format!("{location} has no cut yet"))?;
        let unix_time_ms = unix_time_ms.unwrap_or(u64::MAX);
        let record = manifest.find_cut(unix_time_ms).cloned().with_context(|| {
            let [time, first_time] = [unix_time_ms, first_time_ms].map(format_time);
            format!("--at {time} is before the first cut of {location}, which is at {first_time}")
        })?;
        let time = format_time(record.unix_time_ms);
        let describe_failure =
            || format!("cannot read the cut at {time}; `zinc-flux archive list` shows the others");
        let cut = StoredCut::open(location, &record)
            .await
            .with_context(describe_failure)?;
        let bar = start_progress_bar("Downloading", Some(record.size_bytes as usize));
        let layout = cut
            .download(&file, move |byte_count| bar.inc(byte_count))
            .await;
        anyhow::Ok((record, layout.with_context(describe_failure)?, cut))
    };
    let (record, layout, cut) = run_pinned(location, download_cut).await?;
    let backup = {
        let _progress = start_progress_bar("Verifying", None);
        Backup::verify_sections(
            BlobFile::from_file(file)?,
            layout.header,
            layout.snapshots,
            record.checksum,
        )?
    };
    let (tokens, revoked_tokens) = cut.partition_tokens(&Manifest::load_existing(location).await?);
    print_line(format!(
        "The cut at {} has {} tokens.",
        format_time(record.unix_time_ms),
        tokens.len()
    ))?;
    if !revoked_tokens.is_empty() {
        let names = format_list(
            revoked_tokens
                .iter()
                .map(|token| escape_control_characters(&token.name)),
        );
        print_line(format!(
            "These tokens were revoked later, and stay revoked: {names}"
        ))?;
    }
    WorldSource::from_backup(backup, Some(tokens))
}
