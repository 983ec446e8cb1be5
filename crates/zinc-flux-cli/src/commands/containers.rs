//! `credentials` and `node configure`: nodes that get their files when they start.

use anyhow::{Result, ensure};
use clap::{Args, Command};
use zinc_flux::{NodeId, NodeParameters, write_credentials, write_node_config};

use super::configure::build_node_layout;
use crate::arguments::{ConfigureNodeArguments, CredentialsArguments, PortArguments};
use crate::output::print_line;

const VARIABLE_PREFIX: &str = "ZINC_FLUX_NODE_";

pub fn create_credentials(arguments: &CredentialsArguments) -> Result<()> {
    write_credentials(&arguments.directory, &arguments.nodes)?;
    print_line(format!(
        "Wrote {}. Keep it private and backed up: the world's data is unusable without it.",
        arguments.directory.display()
    ))
}

/// A misspelled variable would select a default, such as a data directory outside the volume.
fn check_variable_names() -> Result<()> {
    let command = ConfigureNodeArguments::augment_args(Command::new("configure"));
    let known_names = (command.get_arguments()).filter_map(|argument| argument.get_env()?.to_str());
    let known_names = Vec::from_iter(known_names);
    for (name, _) in std::env::vars_os() {
        let name = name.to_string_lossy();
        ensure!(
            !name.starts_with(VARIABLE_PREFIX) || known_names.contains(&&*name),
            "the variable {name} is unknown; expected one of {}",
            known_names.join(", ")
        );
    }
    Ok(())
}

pub fn configure_node(arguments: &ConfigureNodeArguments) -> Result<()> {
    check_variable_names()?;
    let ports = PortArguments {
        peer_port: Some(arguments.peer_port),
        http_port: Some(arguments.http_port),
    };
    let mut layout = build_node_layout(&arguments.host, &ports, std::iter::empty())?;
    layout.machine = arguments.machine.clone().or(layout.machine);
    layout.rack = arguments.rack.clone().or(layout.rack);
    let node = NodeParameters {
        node_id: NodeId(arguments.id),
        role: arguments.role.into(),
        layout,
        seeds: arguments.seeds.clone(),
        data_parent: arguments.data_dir.clone(),
        settings: arguments.settings.clone().unwrap_or_default(),
    };
    let path = write_node_config(&arguments.directory, &arguments.credentials, &node)?;
    print_line(format!("Wrote {}.", path.display()))
}
