//! The arguments of `archive`, `history` and `restore`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, Subcommand};
use zinc_flux_archive::Location;

use super::{Connection, CreationArguments, LogFormat, parse_duration};

#[derive(Subcommand)]
pub enum ArchiveCommand {
    /// Archive cuts and account history until interrupted. It resumes where it stopped
    Run(ArchiveRunArguments),
    /// List the restorable times and any gaps in the history
    List {
        /// The archive: file:///DIRECTORY or s3://BUCKET/PREFIX
        #[arg(value_name = "URL", value_parser = Location::open)]
        location: Location,
        /// Print JSON instead of tables
        #[arg(long)]
        json: bool,
    },
    /// Make the world stop recording history and drop what is not archived, once no archiver runs
    Stop(Connection),
}

#[derive(Args)]
pub struct ArchiveRunArguments {
    /// The archive: file:///DIRECTORY, or s3://BUCKET/PREFIX with the AWS_* environment variables
    #[arg(long = "to", value_name = "URL", value_parser = Location::open)]
    pub location: Location,
    /// The time between the starts of two cuts, and the longest between two batches of history
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_duration)]
    pub interval: Duration,
    /// The age at which a cut is deleted. History is never deleted
    #[arg(long, value_name = "DURATION", default_value = "30d", value_parser = parse_duration)]
    pub retention: Duration,
    /// The age beyond which only the first cut of each hour is kept
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = parse_duration)]
    pub full_retention: Duration,
    /// The format of the log on standard error. RUST_LOG sets its level
    #[arg(long, value_enum, default_value = "text")]
    pub log_format: LogFormat,
    #[command(flatten)]
    pub connection: Connection,
}

#[derive(Args)]
pub struct HistoryArguments {
    /// The archive: file:///DIRECTORY or s3://BUCKET/PREFIX
    #[arg(long = "from", value_name = "URL", value_parser = Location::open)]
    pub location: Location,
    /// The account's ID
    #[arg(long)]
    pub account: u64,
    /// Omit the entries before this RFC 3339 time, such as 2030-01-31T18:00:00Z
    #[arg(long, value_name = "TIME", value_parser = parse_unix_time_ms)]
    pub since: Option<u64>,
    /// Print one JSON object per entry
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct RestoreArguments {
    /// The backup file to read
    #[arg(required_unless_present = "location", conflicts_with_all = ["location", "at"])]
    pub file: Option<PathBuf>,
    /// Read this archive instead: file:///DIRECTORY or s3://BUCKET/PREFIX
    #[arg(long = "from", value_name = "URL", value_parser = Location::open)]
    pub location: Option<Location>,
    /// Restore the archive's last cut at or before this RFC 3339 time [default: its last cut]
    #[arg(long, value_name = "TIME", value_parser = parse_unix_time_ms)]
    pub at: Option<u64>,
    #[command(flatten)]
    pub creation: CreationArguments,
}

fn parse_unix_time_ms(text: &str) -> anyhow::Result<u64> {
    let time = chrono::DateTime::parse_from_rfc3339(text).ok();
    (time.map(|time| time.timestamp_millis().max(0) as u64))
        .context("expected an RFC 3339 time with its zone, such as 2030-01-31T18:00:00Z")
}
