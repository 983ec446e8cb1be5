//! Schedules the probes for paths on which an answer is overdue.
//!
//! Invariant: only an overdue answer starts or prolongs a search, so healthy paths cost nothing.
//! Under overload, probes take longer and the intervals grow, so that searches do not add to it.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::PathKey;

/// The time from the probe of the current path to the first round of alternatives. It then doubles.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(800);
/// A search ends this long after the last overdue answer. Senders retransmit more often than that.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
/// A path that has answered a probe is not probed again within this time.
const CONFIRMATION_LIFETIME: Duration = Duration::from_millis(500);
/// An overlay search also tries a new connection once no probe has come near the peer for this long,
/// because many relays may be down. A peer that is merely slow must not get one from every node.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_DIRECT_PROBE_DELAY: Duration = Duration::from_secs(20);
/// The bounds on the size and the age of a measured round trip.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
const ROUND_TRIP_LIFETIME: Duration = Duration::from_secs(3);

pub(super) struct Round {
    pub key: PathKey,
    pub tries_direct_path: bool,
}

enum SearchState {
    Running {
        start_time: Duration,
        receipt_time: Duration,
        round_time: Duration,
        deadline: Duration,
    },
    Confirmed {
        expiry_time: Duration,
    },
}

#[derive(Default)]
pub(super) struct Searches {
    states: FxHashMap<PathKey, SearchState>,
    /// The next round of each running search.
    rounds: BTreeSet<(Duration, PathKey)>,
    /// The longest recent round trip of a probe, and when it expires.
    round_trip: (Duration, Duration),
}

impl Searches {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.rounds.first().map(|&(time, _)| time)
    }

    /// Returns the time to add to a timeout, because recent probes were that slow.
    pub fn get_delay_allowance(&self, now: Duration) -> Duration {
        let (round_trip, expiry_time) = self.round_trip;
        2 * round_trip * u32::from(now < expiry_time)
    }

    pub fn record_round_trip(&mut self, now: Duration, round_trip: Duration) {
        let round_trip = round_trip.min(MAX_ROUND_TRIP);
        if 2 * round_trip >= self.get_delay_allowance(now) {
            self.round_trip = (round_trip, now + ROUND_TRIP_LIFETIME);
        }
    }

    pub fn record_receipt(&mut self, now: Duration, key: PathKey) {
        if let Some(SearchState::Running { receipt_time, .. }) = self.states.get_mut(&key) {
            *receipt_time = now;
        }
    }

    /// Starts or prolongs the search for `key`, and returns whether it started.
    pub fn start_search(&mut self, now: Duration, key: PathKey) -> bool {
        match self.states.get_mut(&key) {
            Some(SearchState::Running { deadline, .. }) => *deadline = now + SEARCH_TIMEOUT,
            Some(SearchState::Confirmed { expiry_time }) if now < *expiry_time => {}
            _ => {
                let round_time = now + MIN_ROUND_INTERVAL + self.get_delay_allowance(now);
                let state = SearchState::Running {
                    start_time: now,
                    receipt_time: now,
                    round_time,
                    deadline: now + SEARCH_TIMEOUT,
                };
                self.states.insert(key, state);
                return self.rounds.insert((round_time, key));
            }
        }
        false
    }

    /// Ends the search for `key`, and returns whether it was running.
    pub fn finish_search(&mut self, now: Duration, key: PathKey) -> bool {
        let Some(&SearchState::Running { round_time, .. }) = self.states.get(&key) else {
            return false;
        };
        let expiry_time = now + CONFIRMATION_LIFETIME;
        self.states
            .insert(key, SearchState::Confirmed { expiry_time });
        self.rounds.remove(&(round_time, key))
    }

    /// Returns a round that is due.
    pub fn poll_round(&mut self, now: Duration) -> Option<Round> {
        let receipt_timeout = RECEIPT_TIMEOUT + 4 * self.get_delay_allowance(now);
        while self.get_next_timeout()? <= now {
            let (_, key) = self.rounds.pop_first()?;
            if let Some(SearchState::Running {
                start_time,
                receipt_time,
                round_time,
                deadline,
            }) = self.states.get_mut(&key)
                && now < *deadline
            {
                let age = now - *start_time;
                *round_time = now + age.min(MAX_ROUND_INTERVAL);
                self.rounds.insert((*round_time, key));
                let tries_direct_path =
                    now >= *receipt_time + receipt_timeout || age >= MAX_DIRECT_PROBE_DELAY;
                return Some(Round {
                    key,
                    tries_direct_path,
                });
            }
            self.states.remove(&key);
        }
        None
    }
}
