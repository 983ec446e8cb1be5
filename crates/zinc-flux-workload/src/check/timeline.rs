//! Determines which recorded ticks took effect.
//!
//! Invariant: a leader continues after its region's last committed tick, so a tick was discarded
//! exactly when a later leader continued from a lower tick number. This needs no clock and no
//! report from the leader that crashed. A tick is *settled*, and leaves the timeline, once no
//! observation that is still to come can change that verdict in a correct run.

use std::collections::{BTreeMap, VecDeque};

use zinc_flux_ledger::RegionId;

use super::{Correctness, Generation};
use crate::history::{RegionEvent, RegionObservation, TickObservation};

/// Whether the host was told that a tick is committed or discarded, and when.
type Resolution = Option<(bool, u64)>;

/// A settled tick.
pub(crate) struct Tick<'a> {
    pub observation: &'a TickObservation,
    pub generation: Generation,
    pub is_effective: bool,
    pub resolution: Resolution,
    /// Whether the host stopped before it polled the outcome of this tick, and of no earlier one.
    pub is_unpolled: bool,
    /// The number of gaps before this tick.
    pub segment: usize,
}

/// What remains of a settled tick until its host learns the outcome.
#[derive(Clone, Copy)]
struct Verdict {
    tick_number: u64,
    transfer_count: u64,
    is_effective: bool,
}

/// The observations of one leadership.
struct Term {
    /// The generation of the term's first observation.
    generation: Generation,
    base_tick_number: u64,
    ticks: VecDeque<(TickObservation, Generation)>,
    /// Indexed like `ticks`.
    resolutions: VecDeque<Resolution>,
    /// The settled ticks without a resolution, which precede `ticks`.
    unresolved_verdicts: VecDeque<Verdict>,
}

/// The unsettled ticks of one region.
pub(crate) struct Timeline {
    region: RegionId,
    terms: BTreeMap<u64, Term>,
    /// The term and number of the last settled tick that took effect.
    last_effective: (u64, u64),
    /// The first number of each run of ticks that took effect but was not recorded.
    pub gaps: Vec<u64>,
    /// The first term that was observed, and whether any other was.
    first_term: Option<u64>,
    pub has_changed_leader: bool,
    /// Effective ticks that their host was told are discarded, by term. Nothing continues from the
    /// last term, so they are contradictions only once a later term has an effective tick.
    disputed_verdicts: Vec<(u64, Verdict)>,
}

impl Timeline {
    pub fn new(region: RegionId) -> Self {
        Self {
            region,
            terms: BTreeMap::new(),
            last_effective: (0, 0),
            gaps: Vec::new(),
            first_term: None,
            has_changed_leader: false,
            disputed_verdicts: Vec::new(),
        }
    }

    fn get_term_mut(&mut self, term: u64, generation: Generation) -> &mut Term {
        self.has_changed_leader |= *self.first_term.get_or_insert(term) != term;
        self.terms.entry(term).or_insert_with(|| Term {
            generation,
            base_tick_number: u64::MAX,
            ticks: VecDeque::new(),
            resolutions: VecDeque::new(),
            unresolved_verdicts: VecDeque::new(),
        })
    }

    pub fn record_tick(&mut self, tick: TickObservation, generation: Generation) {
        let term = self.get_term_mut(tick.term, generation);
        term.base_tick_number = term
            .base_tick_number
            .min(tick.tick_number.saturating_sub(1));
        // A tick whose commit call failed is repeated under the same number.
        (term.ticks).pop_back_if(|(previous, _)| previous.tick_number == tick.tick_number);
        term.ticks.push_back((tick, generation));
    }

    pub fn record_event(
        &mut self,
        observation: &RegionObservation,
        generation: Generation,
        result: &mut Correctness,
    ) {
        match observation.event {
            RegionEvent::Acquired { term, tick_number } => {
                let term = self.get_term_mut(term, generation);
                term.base_tick_number = term.base_tick_number.min(tick_number);
            }
            RegionEvent::Resolved { term, is_committed } => {
                let state = self.get_term_mut(term, generation);
                match state.unresolved_verdicts.pop_front() {
                    Some(verdict) => self.check_resolution(term, verdict, is_committed, result),
                    None => (state.resolutions)
                        .push_back(is_committed.map(|value| (value, observation.time_us))),
                }
            }
            _ => {}
        }
    }

    /// Returns when the earliest unsettled tick began.
    pub fn get_first_unsettled_us(&self) -> Option<u64> {
        let first_ticks = self.terms.values().filter_map(|term| term.ticks.front());
        first_ticks.map(|(tick, _)| tick.begin_us).min()
    }

    pub fn count_unsettled_ticks(&self) -> usize {
        self.terms.values().map(|term| term.ticks.len()).sum()
    }

    /// Records a gap if a cut shows that the region has run ticks after the last recorded one.
    pub fn check_last_tick(&mut self, tick_number: u64) {
        if tick_number > self.last_effective.1 {
            self.gaps.push(self.last_effective.1 + 1);
        }
    }

    /// Passes the ticks that are settled in generation `now` to `handle_tick`, in order.
    pub fn settle_ticks(
        &mut self,
        now: Generation,
        result: &mut Correctness,
        mut handle_tick: impl FnMut(&Tick<'_>, &mut Correctness),
    ) {
        let mut effects = self.list_effects();
        let mut terms = std::mem::take(&mut self.terms);
        // Whatever preceded the start of this term has been recorded.
        let last_complete_term = (terms.iter().rev())
            .find_map(|(&number, term)| now.has_causes_of(term.generation).then_some(number));
        for (&number, term) in &mut terms {
            if Some(number) > last_complete_term {
                break;
            }
            self.check_base(number, term.base_tick_number, result);
            let is_closed = Some(number) < last_complete_term || now == Generation::END;
            while let Some((observation, generation)) = term.ticks.front() {
                let resolution = term.resolutions.front().copied().flatten();
                let is_confirmed = matches!(resolution, Some((true, _)));
                if !(is_closed || (is_confirmed && now.has_causes_of(*generation))) {
                    break;
                }
                let is_effective = effects.pop().expect("each tick has an entry");
                let verdict = self.advance_tick(observation, is_effective);
                let mut is_unpolled = false;
                if term.resolutions.pop_front().is_some() {
                    let is_committed = resolution.map(|(is_committed, _)| is_committed);
                    self.check_resolution(number, verdict, is_committed, result);
                } else {
                    is_unpolled = term.ticks.len() == 1 && term.unresolved_verdicts.is_empty();
                    term.unresolved_verdicts.push_back(verdict);
                }
                let tick = Tick {
                    observation,
                    generation: *generation,
                    is_effective,
                    resolution,
                    is_unpolled,
                    segment: self.gaps.len(),
                };
                handle_tick(&tick, result);
                term.ticks.pop_front();
            }
            if is_closed {
                term.ticks.shrink_to_fit();
                term.resolutions.shrink_to_fit();
            }
        }
        self.terms = terms;
        self.check_disputed_verdicts(result);
    }

    /// Returns whether each unsettled tick took effect, the latest first.
    fn list_effects(&self) -> Vec<bool> {
        let (mut effects, mut last_effective_number) = (Vec::new(), u64::MAX);
        for term in self.terms.values().rev() {
            for (tick, _) in term.ticks.iter().rev() {
                let is_effective = tick.tick_number <= last_effective_number;
                if is_effective {
                    last_effective_number = tick.tick_number.saturating_sub(1);
                }
                effects.push(is_effective);
            }
            last_effective_number = last_effective_number.min(term.base_tick_number);
        }
        effects
    }

    /// Checks that `term` does not continue from before a tick that has been settled as effective.
    fn check_base(&mut self, term: u64, base_tick_number: u64, result: &mut Correctness) {
        let (last_term, last_number) = self.last_effective;
        if term > last_term && base_tick_number < last_number {
            result.lost_transfer_count += last_number - base_tick_number;
            result.add_finding(format_args!(
                "region {}: committed ticks {} to {last_number} were rolled back",
                self.region,
                base_tick_number + 1
            ));
            self.last_effective.1 = base_tick_number;
        }
    }

    fn advance_tick(&mut self, tick: &TickObservation, is_effective: bool) -> Verdict {
        if is_effective {
            if tick.tick_number > self.last_effective.1 + 1 {
                self.gaps.push(self.last_effective.1 + 1);
            }
            self.last_effective = (tick.term, tick.tick_number);
        }
        Verdict {
            tick_number: tick.tick_number,
            transfer_count: tick.count_transfers().max(1),
            is_effective,
        }
    }

    /// Checks that what a host was told about its commit is what happened.
    fn check_resolution(
        &mut self,
        term: u64,
        verdict: Verdict,
        is_committed: Option<bool>,
        result: &mut Correctness,
    ) {
        match (verdict.is_effective, is_committed) {
            (false, Some(true)) => {
                result.lost_transfer_count += verdict.transfer_count;
                result.add_finding(format_args!(
                    "region {}: committed tick {} was rolled back",
                    self.region, verdict.tick_number
                ));
            }
            (true, Some(false)) => self.disputed_verdicts.push((term, verdict)),
            _ => {}
        }
    }

    fn check_disputed_verdicts(&mut self, result: &mut Correctness) {
        let is_superseded = |(term, _): &mut (u64, Verdict)| *term < self.last_effective.0;
        for (_, verdict) in self.disputed_verdicts.extract_if(.., is_superseded) {
            result.duplicate_transfer_count += verdict.transfer_count;
            result.add_finding(format_args!(
                "region {}: discarded tick {} took effect",
                self.region, verdict.tick_number
            ));
        }
    }
}
