//! Schedules the probes for paths on which an answer is overdue.
//!
//! Invariant: only an overdue answer starts or prolongs a search, so healthy paths cost nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::PathKey;

/// The time from the probe of the current path to the first round of alternatives. It then doubles.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(100);
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(800);
/// A search ends this long after the last overdue answer. Senders retransmit more often than that.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
/// A path that has answered a probe is not probed again within this time.
const CONFIRMATION_LIFETIME: Duration = Duration::from_millis(250);

enum SearchState {
    Running {
        start_time: Duration,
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
}

impl Searches {
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.rounds.first().map(|&(time, _)| time)
    }

    /// Starts or prolongs the search for `key`, and returns whether it started.
    pub fn start_search(&mut self, now: Duration, key: PathKey) -> bool {
        match self.states.get_mut(&key) {
            Some(SearchState::Running { deadline, .. }) => *deadline = now + SEARCH_TIMEOUT,
            Some(SearchState::Confirmed { expiry_time }) if now < *expiry_time => {}
            _ => {
                let round_time = now + MIN_ROUND_INTERVAL;
                let state = SearchState::Running {
                    start_time: now,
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

    /// Returns a search whose next round is due, with its age.
    pub fn poll_round(&mut self, now: Duration) -> Option<(PathKey, Duration)> {
        while self.get_next_timeout()? <= now {
            let (_, key) = self.rounds.pop_first()?;
            if let Some(SearchState::Running {
                start_time,
                round_time,
                deadline,
            }) = self.states.get_mut(&key)
                && now < *deadline
            {
                let age = now - *start_time;
                *round_time = now + age.min(MAX_ROUND_INTERVAL);
                self.rounds.insert((*round_time, key));
                return Some((key, age));
            }
            self.states.remove(&key);
        }
        None
    }
}
