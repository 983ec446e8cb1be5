//! Arguments of the `region` commands. Doc comments in this file are the text of `--help`.

use std::num::NonZeroU32;
use std::path::PathBuf;

use clap::Args;
use zinc_flux::TickRate;

use super::parse_tick_rate;

#[derive(Args)]
#[group(multiple = false)]
#[command(next_help_heading = "Destination (required unless the region's cells are empty)")]
pub struct DestinationArguments {
    /// Add all cells to this cell of the heir
    #[arg(long, value_name = "CELL")]
    pub to_cell: Option<u32>,
    /// A CSV file with the columns `cell` and `heir_cell`, and one row for each cell
    #[arg(long, value_name = "FILE")]
    pub cell_map: Option<PathBuf>,
    /// Add cell i to cell i modulo the heir's cell count, wherever that lies
    #[arg(long)]
    pub modulo: bool,
}

#[derive(Args)]
pub struct WakeArguments {
    /// Ticks per second while the region holds an account
    #[arg(long, value_name = "HZ", value_parser = parse_tick_rate)]
    pub occupied: Option<TickRate>,
    /// Ticks per second while a neighbor is occupied
    #[arg(long, value_name = "HZ", value_parser = parse_tick_rate, requires = "occupied")]
    pub neighboring: Option<TickRate>,
    /// Count the accounts as offline after this many seconds without an arrival or a command
    #[arg(long, value_name = "SECONDS", requires = "occupied")]
    pub idle_timeout_s: Option<NonZeroU32>,
    /// Remove the region's wake rates, so that the rate is fixed
    #[arg(long, conflicts_with_all = ["occupied", "neighboring", "idle_timeout_s"])]
    pub no_wake: bool,
}
