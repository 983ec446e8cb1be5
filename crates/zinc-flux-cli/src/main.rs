//! The `zinc-flux` command.

mod arguments;
mod atomic_file;
mod backup_file;
mod blob_file;
mod cluster_file;
mod commands;
mod connection;
mod failure;
mod import;
mod output;
mod supervisor;
mod temporary_file;
mod transfers;
mod world_source;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main(flavor = "current_thread")]
async fn main() -> ExitCode {
    match commands::run_command(arguments::Arguments::parse().command).await {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            failure::get_exit_code(&error)
        }
    }
}
