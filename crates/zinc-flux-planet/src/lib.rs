//! World files, and the reference physics that `zinc-flux up` runs: heat conduction with solar
//! sources and radiative sinks, water that flows downhill, and ore moved by erosion.
//!
//! Invariant: the crate uses only the public host API, so it is also an example of a host.

mod climate;
mod flux_buffer;
mod kernel;
mod parameters;
mod physics;
mod terrain;
mod world_file;

pub use kernel::PlanetKernel;
pub use physics::Physics;
pub use world_file::{World, WorldFileError};

/// The world files that are compiled in, by name. The first is the default.
pub const BUILT_IN_WORLDS: [(&str, &str); 2] = [
    ("default", include_str!("../worlds/default.toml")),
    ("zirconia", include_str!("../worlds/zirconia.toml")),
];
