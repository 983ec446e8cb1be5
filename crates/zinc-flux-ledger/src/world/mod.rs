//! The definition of a world: its quantities, regions and borders.
//!
//! Invariant: a [`WorldDefinition`] that passes [`WorldDefinition::validate`] yields region
//! definitions whose links are symmetric and whose cell indexes are in range.

mod cell_destination;
mod definition;
mod generator;
mod topology;
mod validation;

pub use cell_destination::{CellDestination, DestinationError};
pub use definition::{
    BorderDefinition, BorderIndex, DEFAULT_ESCROW_BOUND, MAX_REGION_COUNT, RegionParameters,
    WorldDefinition,
};
pub use generator::{CellLayout, GridLayout, Topology};
pub use topology::{
    BorderShape, MAX_REGION_ID, RegionSet, RegionShape, TopologyError, WorldTopology,
};
pub use validation::{WorldError, validate_cell_pairs, validate_quantity};
