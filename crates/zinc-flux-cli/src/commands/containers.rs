//! `credentials` and `node configure`: nodes that get their files when they start.

use anyhow::Result;
use zinc_flux::{NodeId, NodeParameters, write_credentials, write_node_config};

use super::configure::build_node_layout;
use crate::arguments::{ConfigureNodeArguments, CredentialsArguments, PortArguments};
use crate::output::print_line;

pub fn create_credentials(arguments: &CredentialsArguments) -> Result<()> {
    write_credentials(&arguments.directory, &arguments.nodes)?;
    print_line(format!(
        "Wrote {}. Keep it private and backed up: the world's data is unusable without it.",
        arguments.directory.display()
    ))
}

pub fn configure_node(arguments: &ConfigureNodeArguments) -> Result<()> {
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
