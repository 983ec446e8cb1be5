//! What physics can read during a tick.
//!
//! Invariant: reads include this tick's credits and writes. They reflect uncommitted state, which
//! the host must not report as saved. No read panics: an unknown link or quantity is empty or zero.

use bytes::Bytes;

use super::OpenTick;
use crate::fields::LiveField;
use crate::halo::HaloColumn;
use crate::state::Link;
use crate::{
    AccountId, AccountTable, ApplicationState, LinkId, QuantityDefinition, QuantityId, RegionId,
};

impl OpenTick {
    /// Returns the region's ID.
    pub fn get_region_id(&self) -> RegionId {
        self.leader.logged.id
    }

    /// Returns the number of this tick, from 1.
    pub fn get_tick(&self) -> u64 {
        self.leader.logged.tick
    }

    /// Returns the number of cells.
    pub fn get_cell_count(&self) -> u32 {
        self.leader.logged.cell_count
    }

    /// Returns the world's opaque parameters for the host's physics.
    pub fn get_host_parameters(&self) -> &Bytes {
        &self.leader.logged.host_parameters
    }

    /// Returns the quantity registry, indexed by [`QuantityId`].
    pub fn get_quantities(&self) -> &[QuantityDefinition] {
        &self.leader.logged.quantities
    }

    /// Returns the ID of the quantity called `name`.
    pub fn find_quantity(&self, name: &str) -> Option<QuantityId> {
        self.leader.logged.find_quantity(name)
    }

    /// Returns the live value of every cell.
    ///
    /// For a sparse quantity this builds the whole column, and keeps it while ticks read it. Use
    /// [`get_cell`](Self::get_cell) or [`list_nonzero_cells`](Self::list_nonzero_cells) to save that
    /// memory.
    #[inline]
    pub fn get_cells(&self, quantity: QuantityId) -> &[u64] {
        self.leader.fields.get_cells(quantity.0.into())
    }

    /// Returns what [`get_cells`](Self::get_cells) would, if that column is already in memory.
    pub fn find_dense_cells(&self, quantity: QuantityId) -> Option<&[u64]> {
        self.leader
            .fields
            .get_field(quantity.0.into())?
            .find_slice()
    }

    /// Returns the live value of one cell.
    #[inline]
    pub fn get_cell(&self, quantity: QuantityId, cell: u32) -> u64 {
        let field = self.leader.fields.get_field(quantity.0.into());
        (field.filter(|_| cell < self.get_cell_count())).map_or(0, |field| field.get_value(cell))
    }

    /// Returns the index and the live value of each non-zero cell, in ascending order.
    pub fn list_nonzero_cells(&self, quantity: QuantityId) -> Vec<(u32, u64)> {
        let field = self.leader.fields.get_field(quantity.0.into());
        field.map(LiveField::list_values).unwrap_or_default()
    }

    /// Returns the accounts that the region holds.
    pub fn get_accounts(&self) -> &AccountTable {
        self.leader.logged.accounts.get_table()
    }

    /// Returns whether this tick can use the entries of `account` without a read from the disk. If not,
    /// the node loads them after this tick. It also returns `true` if the region lacks the account.
    ///
    /// Loaded entries stay in memory while the account is in use, which includes this call.
    pub fn request_account_state(&mut self, account: AccountId) -> bool {
        self.leader.request_account_state(account)
    }

    /// Returns the region's own application state.
    pub fn get_application_state(&self) -> &ApplicationState {
        self.leader.logged.accounts.get_application_state()
    }

    /// Returns a number that changes whenever the region gains or loses a link. A host that caches
    /// anything by [`LinkId`] rebuilds it then.
    pub fn get_link_version(&self) -> u64 {
        self.leader.logged.topology.link_version
    }

    /// Returns whether `link` is closed, so that it accepts no sends or carries.
    pub fn is_link_closed(&self, link: LinkId) -> bool {
        (self.leader.logged.links.get(usize::from(link.0))).is_some_and(|link| link.is_closed)
    }

    /// Returns the number of borders. Link IDs count from 0.
    pub fn get_link_count(&self) -> usize {
        self.leader.links.len()
    }

    /// Returns every link ID. The iterator does not borrow the tick.
    pub fn list_links(&self) -> impl ExactSizeIterator<Item = LinkId> + use<> {
        (0..self.leader.links.len() as u16).map(LinkId)
    }

    /// Returns the border shared with `peer`.
    pub fn find_link(&self, peer: RegionId) -> Option<LinkId> {
        self.leader.logged.find_link(peer)
    }

    /// Returns the region on the other side of `link`.
    pub fn get_link_peer(&self, link: LinkId) -> Option<RegionId> {
        self.get_link(link).map(|link| link.peer)
    }

    /// Returns this region's cell of each cell pair of `link`.
    pub fn get_border_cells(&self, link: LinkId) -> &[u32] {
        self.get_link(link).map_or(&[], |link| &link.local_cells)
    }

    /// Returns the neighbor's cell of each cell pair of `link`.
    pub fn get_peer_cells(&self, link: LinkId) -> &[u32] {
        self.get_link(link).map_or(&[], |link| &link.peer_cells)
    }

    /// Returns the neighbor's cell value for each cell pair: its latest published value, plus what
    /// earlier ticks of this region have sent to that cell and the value does not yet include.
    /// Where N cell pairs of several links lead to the cell, these sends count for all N pairs, and
    /// the value includes what the other links may still send by an earlier halo. Sending at most 1/N
    /// of the difference per pair therefore does not overshoot.
    ///
    /// Returns `None` until a halo has arrived. See [`publish_halo`](Self::publish_halo).
    pub fn get_halo(&self, link: LinkId, quantity: QuantityId) -> Option<&[u64]> {
        Some(&self.get_halo_column(link, quantity)?.values)
    }

    /// Returns the first part of [`get_halo`](Self::get_halo): the values as they were published.
    pub fn get_published_halo(&self, link: LinkId, quantity: QuantityId) -> Option<&[u64]> {
        Some(&self.get_halo_column(link, quantity)?.published_values)
    }

    /// Returns the later sends on each lane, which [`get_halo`](Self::get_halo) scales and adds.
    pub fn get_sends_after_halo(&self, link: LinkId, quantity: QuantityId) -> Option<&[u64]> {
        Some(&self.get_halo_column(link, quantity)?.later_sends)
    }

    /// Returns the units on the outbound lanes that the neighbor has not acknowledged.
    pub fn get_escrow(&self, link: LinkId, quantity: QuantityId) -> u64 {
        self.read_lanes(link, quantity, Link::get_escrow)
    }

    /// Returns the units that [`send`](Self::send) still accepts.
    pub fn get_link_capacity(&self, link: LinkId, quantity: QuantityId) -> u64 {
        self.read_lanes(link, quantity, Link::get_capacity)
    }

    /// Returns the escrow bound of the outbound link.
    pub fn get_link_bound(&self, link: LinkId, quantity: QuantityId) -> u64 {
        self.read_lanes(link, quantity, |link, quantity| link.bounds[quantity])
    }

    /// Returns the sequence number of the latest send. It increases by one with the first accepted
    /// [`send`](Self::send) of a tick, and by one with each parcel.
    pub fn get_outbound_sequence(&self, link: LinkId) -> u64 {
        self.get_link(link)
            .map_or(0, |link| link.outbound.counters.sequence)
    }

    /// Returns the neighbor's sequence number up to which this region has applied transfers.
    pub fn get_inbound_sequence(&self, link: LinkId) -> u64 {
        self.get_link(link)
            .map_or(0, |link| link.inbound.counters.sequence)
    }

    /// Returns the cumulative, wrapping `applied` counter of each cell pair.
    pub fn get_applied_counters(&self, link: LinkId, quantity: QuantityId) -> &[u64] {
        self.read_lanes(link, quantity, |link, quantity| {
            link.get_lanes_or_zeros(crate::Direction::Inbound, quantity)
        })
    }

    /// Returns the cumulative, wrapping `sent` counter of each cell pair.
    pub fn get_sent_counters(&self, link: LinkId, quantity: QuantityId) -> &[u64] {
        self.read_lanes(link, quantity, |link, quantity| {
            link.get_lanes_or_zeros(crate::Direction::Outbound, quantity)
        })
    }

    fn get_halo_column(&self, link: LinkId, quantity: QuantityId) -> Option<&HaloColumn> {
        self.leader
            .links
            .get(usize::from(link.0))?
            .halo
            .get_column(usize::from(quantity.0))
    }

    fn get_link(&self, link: LinkId) -> Option<&Link> {
        self.leader.logged.links.get(usize::from(link.0))
    }

    fn read_lanes<'a, T: Default>(
        &'a self,
        link: LinkId,
        quantity: QuantityId,
        read: impl FnOnce(&'a Link, usize) -> T,
    ) -> T {
        match (self.get_link(link), self.leader.check_quantity(quantity)) {
            (Some(link), Ok(quantity)) => read(link, quantity),
            _ => T::default(),
        }
    }
}
