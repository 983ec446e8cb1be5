//! Decides which streams a round reads, and how much of each.
//!
//! Invariant: the callers with input share a round equally, and the streams of one caller take turns.
//! A round is therefore short however many streams one caller floods. A stream with little traffic goes
//! first, so it does not wait for all of those.

use std::collections::{BTreeMap, VecDeque};

use mio::Token;

/// One round reads about this much in total.
pub(super) const ROUND_BYTES: usize = 64 << 10;
/// A smaller read is not worth its system call.
const MIN_READ_BYTES: usize = 16 << 10;
const MAX_SPARSE_READ_BYTES: usize = MIN_READ_BYTES / 4;

/// The streams with input that no further event announces, by caller.
#[derive(Default)]
pub(super) struct ReadQueue(BTreeMap<String, VecDeque<Token>>);

impl ReadQueue {
    /// Adds a stream that is not in the queue, and whose previous read had `previous_read_bytes`.
    pub fn push_stream(&mut self, caller: &str, token: Token, previous_read_bytes: usize) {
        match self.0.get_mut(caller) {
            Some(tokens) if previous_read_bytes <= MAX_SPARSE_READ_BYTES => {
                tokens.push_front(token)
            }
            Some(tokens) => tokens.push_back(token),
            None => drop(self.0.insert(caller.to_owned(), [token].into())),
        }
    }

    /// Removes the streams of one round. `read_stream` gets each with the most bytes to read, and
    /// returns how many it has read. Returns whether streams remain.
    pub fn read_round(&mut self, mut read_stream: impl FnMut(Token, usize) -> usize) -> bool {
        self.0.retain(|_, tokens| !tokens.is_empty());
        let share = ROUND_BYTES / self.0.len().max(1);
        let mut has_remainder = false;
        for tokens in self.0.values_mut() {
            let mut budget = share.max(MIN_READ_BYTES);
            while budget > 0
                && let Some(token) = tokens.pop_front()
            {
                let max_bytes = (budget / (tokens.len() + 1)).max(MIN_READ_BYTES);
                budget = budget.saturating_sub(read_stream(token, max_bytes));
            }
            has_remainder |= !tokens.is_empty();
        }
        has_remainder
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sparse_stream_precedes_the_backlog_of_its_caller() {
        let (mut queue, mut tokens) = (ReadQueue::default(), Vec::new());
        (0..100).for_each(|index| queue.push_stream("a", Token(index), ROUND_BYTES));
        queue.push_stream("a", Token(100), 200);
        queue.read_round(|token, _| {
            tokens.push(token.0);
            ROUND_BYTES / 2
        });
        assert_eq!(tokens, [100, 0]);
    }

    #[test]
    fn caller_with_many_streams_gets_the_share_of_one_with_a_single_stream() {
        let mut queue = ReadQueue::default();
        let get_caller = |token: Token| if token.0 == 0 { "single" } else { "many" };
        (0..=100).for_each(|index| {
            queue.push_stream(get_caller(Token(index)), Token(index), ROUND_BYTES)
        });
        let mut byte_counts = [0; 101];
        for _ in 0..100 {
            let mut tokens = Vec::new();
            assert!(queue.read_round(|token, max_bytes| {
                tokens.push(token);
                byte_counts[token.0] += max_bytes;
                max_bytes
            }));
            (tokens.into_iter())
                .for_each(|token| queue.push_stream(get_caller(token), token, ROUND_BYTES));
        }
        assert_eq!(byte_counts[0], 100 * ROUND_BYTES / 2);
        assert_eq!(byte_counts[1..], [byte_counts[0] / 100; 100]);
    }
}
