//! The planet's physics as a [`Kernel`].

use zinc_flux::{Kernel, KernelError, NodeHandle, Tick, TickContext};

use crate::Physics;

/// Runs [`Physics`] in every region of a planet. In an added region or another world, its ticks
/// only apply inbound transfers.
pub struct PlanetKernel {
    node: NodeHandle,
}

impl PlanetKernel {
    /// Creates a kernel that reads the clock of `node`.
    pub fn new(node: NodeHandle) -> Self {
        Self { node }
    }
}

impl Kernel for PlanetKernel {
    type State = Option<Physics>;

    fn create_state(&self, tick: &Tick) -> Self::State {
        Physics::new(tick)
    }

    fn run_tick(
        &self,
        state: &mut Self::State,
        tick: &mut Tick,
        _: &TickContext,
    ) -> Result<(), KernelError> {
        match state {
            Some(physics) => physics.run_tick(tick, self.node.get_time().unix),
            None => Ok(()),
        }
    }
}
