//! Determines which recorded ticks took effect.
//!
//! Invariant: a leader continues after its region's last committed tick, so a tick was discarded
//! exactly when a later leader continued from a lower tick number. This needs no clock and no
//! report from the leader that crashed.

use std::collections::BTreeMap;

use zinc_flux_ledger::RegionId;

use crate::history::{History, LinkObservation, RegionEvent, RegionHistory, TickObservation};
use crate::plan::Plan;

/// A recorded tick and what became of it.
#[derive(Clone, Copy)]
pub(crate) struct Tick<'a> {
    pub observation: &'a TickObservation,
    /// Whether the host was told that the tick is committed or discarded, and when.
    pub resolution: Option<(bool, u64)>,
    /// Whether the host stopped before it polled the outcome of this tick, and of no earlier one.
    pub is_unpolled: bool,
}

/// The ticks of one region, in order.
#[derive(Default)]
pub(crate) struct Timeline<'a> {
    pub effective_ticks: Vec<Tick<'a>>,
    pub discarded_ticks: Vec<Tick<'a>>,
}

impl<'a> Timeline<'a> {
    fn new(history: &'a RegionHistory) -> Self {
        let mut terms = BTreeMap::<u64, Term<'a>>::new();
        for observation in &history.ticks {
            let ticks = &mut terms.entry(observation.term).or_default().ticks;
            // A tick whose commit call failed is repeated under the same number.
            ticks.pop_if(|previous| previous.tick_number == observation.tick_number);
            ticks.push(observation);
        }
        for observation in &history.events {
            match observation.event {
                RegionEvent::Acquired { term, tick_number } => {
                    terms.entry(term).or_default().base_tick_number = Some(tick_number);
                }
                RegionEvent::Resolved { term, is_committed } => {
                    let resolution =
                        is_committed.map(|is_committed| (is_committed, observation.time_us));
                    terms.entry(term).or_default().resolutions.push(resolution);
                }
                _ => {}
            }
        }
        let mut timeline = Self::default();
        let mut last_effective_number = u64::MAX;
        for term in terms.values().rev() {
            for (index, &observation) in term.ticks.iter().enumerate().rev() {
                let tick = Tick {
                    observation,
                    resolution: term.resolutions.get(index).copied().flatten(),
                    is_unpolled: index + 1 == term.ticks.len() && index == term.resolutions.len(),
                };
                if observation.tick_number <= last_effective_number {
                    last_effective_number = observation.tick_number.saturating_sub(1);
                    timeline.effective_ticks.push(tick);
                } else {
                    timeline.discarded_ticks.push(tick);
                }
            }
            last_effective_number =
                last_effective_number.min(term.base_tick_number.unwrap_or(u64::MAX));
        }
        timeline.effective_ticks.reverse();
        timeline.discarded_ticks.reverse();
        timeline
    }
}

/// The observations of one leadership.
#[derive(Default)]
struct Term<'a> {
    base_tick_number: Option<u64>,
    ticks: Vec<&'a TickObservation>,
    /// Indexed like `ticks`.
    resolutions: Vec<Option<(bool, u64)>>,
}

/// One direction of a border.
#[derive(Clone, Copy)]
pub(crate) struct Link {
    pub sender: RegionId,
    pub receiver: RegionId,
    sender_link_index: usize,
    receiver_link_index: usize,
}

impl Link {
    /// Returns this link's part of a tick of the sender.
    pub fn get_sending_end<'a>(&self, tick: &Tick<'a>) -> &'a LinkObservation {
        &tick.observation.links[self.sender_link_index]
    }

    /// Returns this link's part of a tick of the receiver.
    pub fn get_receiving_end<'a>(&self, tick: &Tick<'a>) -> &'a LinkObservation {
        &tick.observation.links[self.receiver_link_index]
    }
}

impl std::fmt::Display for Link {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "link {}->{}", self.sender, self.receiver)
    }
}

/// A history with the timeline of every region.
pub(crate) struct Timelines<'a> {
    pub plan: &'a Plan,
    pub history: &'a History,
    regions: Vec<Timeline<'a>>,
}

impl<'a> Timelines<'a> {
    pub fn new(plan: &'a Plan, history: &'a History) -> Self {
        let regions = plan
            .list_regions()
            .map(|region| Timeline::new(history.get_region(region)));
        Self {
            plan,
            history,
            regions: regions.collect(),
        }
    }

    pub fn get_timeline(&self, region: RegionId) -> &Timeline<'a> {
        &self.regions[region.0 as usize]
    }

    pub fn list_outbound_links(&self, sender: RegionId) -> impl Iterator<Item = Link> {
        let neighbors = &self.plan.neighbors;
        (neighbors[sender.0 as usize].iter().enumerate()).map(
            move |(sender_link_index, &receiver)| Link {
                sender,
                receiver,
                sender_link_index,
                receiver_link_index: neighbors[receiver.0 as usize]
                    .partition_point(|&peer| peer < sender),
            },
        )
    }

    /// Returns the sender's effective ticks that sent transfers on `link`.
    pub fn list_sends(&self, link: Link) -> impl Iterator<Item = &Tick<'a>> {
        let ticks = self.get_timeline(link.sender).effective_ticks.iter();
        ticks.filter(move |tick| link.get_sending_end(tick).transfer_count > 0)
    }
}
