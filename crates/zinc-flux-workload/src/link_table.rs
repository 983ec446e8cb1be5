//! One value for each link of a plan.

use zinc_flux_ledger::RegionId;

use crate::plan::Plan;
use crate::tick_schedule::LINK_COUNT;

/// One direction of a border.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub sender: RegionId,
    pub receiver: RegionId,
}

impl std::fmt::Display for Link {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "link {}->{}", self.sender, self.receiver)
    }
}

/// Borders are indexed like `TickObservation::links`.
pub(crate) struct LinkTable<T> {
    /// Indexed by sender and border.
    values: Vec<[T; LINK_COUNT]>,
    /// The indices into `values` of each inbound link, by receiver and border.
    inbound_indices: Vec<[(usize, usize); LINK_COUNT]>,
}

impl<T> LinkTable<T> {
    pub fn new(plan: &Plan, create_value: impl Fn(Link) -> T) -> Self {
        let regions = || plan.list_regions().zip(&plan.neighbors);
        let values = regions().map(|(sender, neighbors)| {
            neighbors.map(|receiver| create_value(Link { sender, receiver }))
        });
        let inbound_indices = regions().map(|(receiver, neighbors)| {
            neighbors.map(|sender| {
                let peers = &plan.neighbors[sender.0 as usize];
                (
                    sender.0 as usize,
                    peers.partition_point(|&peer| peer < receiver),
                )
            })
        });
        Self {
            values: values.collect(),
            inbound_indices: inbound_indices.collect(),
        }
    }

    pub fn get_outbound_mut(&mut self, sender: RegionId, border_index: usize) -> &mut T {
        &mut self.values[sender.0 as usize][border_index]
    }

    pub fn get_inbound_mut(&mut self, receiver: RegionId, border_index: usize) -> &mut T {
        let (sender, index) = self.inbound_indices[receiver.0 as usize][border_index];
        &mut self.values[sender][index]
    }

    /// Returns `None` if the regions share no border.
    pub fn find_mut(&mut self, link: Link) -> Option<&mut T> {
        let mut indices = self.inbound_indices[link.receiver.0 as usize].iter();
        let &(sender, index) = indices.find(|(sender, _)| *sender == link.sender.0 as usize)?;
        Some(&mut self.values[sender][index])
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.values.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut().flatten()
    }
}
