//! `archive`, `history` and `restore --from`.

mod chunk_file;
mod cuts;
mod follower;
mod report;
mod restore;
mod run;
mod session;

use anyhow::Result;

pub use self::report::print_history;
pub use self::restore::load_archived_cut;
use crate::arguments::ArchiveCommand;
use crate::output::print_line;

pub async fn run_archive_command(command: ArchiveCommand) -> Result<()> {
    match command {
        ArchiveCommand::Run(arguments) => run::run_archiver(&arguments).await,
        ArchiveCommand::List { location, json } => report::print_archive(&location, json).await,
        ArchiveCommand::Stop(connection) => {
            connection.create_client()?.stop_archiving().await?;
            print_line("The world records no history until an archiver runs again.")
        }
    }
}
