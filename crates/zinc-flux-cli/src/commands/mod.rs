//! One module per command or group of commands.

mod account;
mod archive;
mod audit;
mod configure;
mod containers;
mod export;
mod feed;
mod init;
mod membership;
mod region;
mod registry;
mod repair;
mod run_node;
mod salvage;
mod sources;
mod status;
mod successor;
mod topology;
mod up;
mod upgrade;

use anyhow::Result;
use clap::CommandFactory;
use zinc_flux_api::NodeState;
use zinc_flux_planet::BUILT_IN_WORLDS;

use crate::arguments::{Arguments, Command, HostCommand, NodeCommand};
use crate::output::print_line;
use crate::temporary_file::delete_files_on_signal;
use crate::world_source::WorldSource;

pub async fn run_command(command: Command) -> Result<()> {
    if matches!(
        command,
        Command::Audit(_) | Command::Backup { .. } | Command::Export(_)
    ) {
        delete_files_on_signal()?;
    }
    match command {
        Command::Up(arguments) => up::run_cluster(&arguments).await,
        Command::Configure(arguments) => configure::configure_cluster(&arguments),
        Command::Credentials(arguments) => containers::create_credentials(&arguments),
        Command::Init(arguments) => {
            init::initialize_cluster(WorldSource::load(&arguments.source)?, &arguments.creation)
                .await
        }
        Command::Restore(arguments) => {
            let source = match (&arguments.location, &arguments.file) {
                (Some(location), _) => archive::load_archived_cut(location, arguments.at).await?,
                (None, file) => WorldSource::load_backup(file.as_ref().expect("clap requires it"))?,
            };
            init::initialize_cluster(source, &arguments.creation).await
        }
        Command::Archive(command) => archive::run_archive_command(command).await,
        Command::History(arguments) => archive::print_history(&arguments).await,
        Command::Salvage(arguments) => salvage::run_salvage(&arguments).await,
        Command::Status(arguments) => status::print_status(&arguments).await,
        Command::Audit(arguments) => audit::run_audit(&arguments).await,
        Command::Backup { file, connection } => audit::save_backup(&file, &connection).await,
        Command::Export(arguments) => export::export_world(&arguments).await,
        Command::Sources(arguments) => sources::print_sources(&arguments).await,
        Command::Feed(arguments) => feed::print_feed(&arguments).await,
        Command::Node(command) => run_node_command(command).await,
        Command::Host(HostCommand::Run(arguments)) => run_node::run_host(&arguments),
        Command::Upgrade(arguments) => upgrade::run_upgrade_command(arguments).await,
        Command::Region(arguments) => region::run_region_command(arguments).await,
        Command::Border(arguments) => topology::run_border_command(arguments).await,
        Command::Account(arguments) => account::run_account_command(arguments).await,
        Command::Quantity(arguments) => registry::run_quantity_command(arguments).await,
        Command::Token(arguments) => registry::run_token_command(arguments).await,
        Command::World { name } => {
            let mut worlds = BUILT_IN_WORLDS.into_iter().filter(|world| world.0 == name);
            worlds.try_for_each(|(_, text)| print_line(text.trim_end()))
        }
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "zinc-flux", &mut script);
            print_line(String::from_utf8(script)?)
        }
    }
}

async fn run_node_command(command: NodeCommand) -> Result<()> {
    match command {
        NodeCommand::Run(arguments) => run_node::run_node(&arguments),
        NodeCommand::Add(arguments) => configure::add_node(&arguments).await,
        NodeCommand::Configure(arguments) => containers::configure_node(&arguments),
        NodeCommand::PrepareRestore { file, cluster } => {
            successor::prepare_restore(&file, &cluster)
        }
        NodeCommand::Drain(arguments) => {
            membership::set_node_state(&arguments, NodeState::Draining).await
        }
        NodeCommand::Activate(arguments) => {
            membership::set_node_state(&arguments, NodeState::Active).await
        }
        NodeCommand::Remove(arguments) => {
            membership::set_node_state(&arguments, NodeState::Removed).await
        }
        NodeCommand::CheckRestart {
            arguments,
            no_pause,
            dry_run,
        } => membership::check_restart(&arguments, !no_pause, dry_run).await,
        NodeCommand::PlanRestart {
            max_batch_size,
            json,
            connection,
        } => membership::print_restart_plan(&connection, max_batch_size, json).await,
    }
}
