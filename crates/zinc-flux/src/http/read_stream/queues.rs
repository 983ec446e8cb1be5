//! The reads of one stream that wait for their request.
//!
//! Invariant: each queue has only a few unanswered requests, and the queues take turns. Reads that
//! arrive meanwhile share the next request, and an unavailable region delays no other.

use std::collections::{HashMap, VecDeque};

use zinc_flux_api::binary::ReadTarget;
use zinc_flux_cluster::MAX_BATCH_READ_COUNT;

const MAX_BATCH_COUNT: usize = 4;
const MAX_LOOKUP_COUNT: usize = 64;
/// A read's memory in a queue, in its request and in the leader's copy of that, without its key.
const READ_BYTES: usize = 64;

/// A read, with its number on the stream.
pub(super) type IndexedRead = (u64, ReadTarget);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct QueueId {
    pub region: u32,
    /// Whether the region lacks the accounts of these reads, so that each needs a search of its own.
    pub is_lookup: bool,
}

#[derive(Default)]
struct Queue {
    reads: VecDeque<IndexedRead>,
    request_count: usize,
    is_scheduled: bool,
}

#[derive(Default)]
pub(super) struct ReadQueues {
    queues: HashMap<QueueId, Queue>,
    /// The queues that may start a request.
    schedule: VecDeque<QueueId>,
}

pub(super) fn estimate_read_bytes(target: &ReadTarget) -> usize {
    match target {
        ReadTarget::Account(_) => READ_BYTES,
        ReadTarget::State(_, key) => READ_BYTES + key.len(),
    }
}

impl ReadQueues {
    pub fn push_reads(&mut self, id: QueueId, reads: impl IntoIterator<Item = IndexedRead>) {
        self.queues.entry(id).or_default().reads.extend(reads);
        self.update_schedule(id);
    }

    /// Removes the reads of the next request, which [`Self::finish_request`] must follow.
    pub fn start_request(&mut self) -> Option<(QueueId, Vec<IndexedRead>)> {
        loop {
            let id = self.schedule.pop_front()?;
            let queue = self.queues.entry(id).or_default();
            let max_count = if id.is_lookup {
                1
            } else {
                MAX_BATCH_READ_COUNT
            };
            let reads = Vec::from_iter(queue.reads.drain(..max_count.min(queue.reads.len())));
            queue.request_count += usize::from(!reads.is_empty());
            queue.is_scheduled = false;
            self.update_schedule(id);
            if !reads.is_empty() {
                return Some((id, reads));
            }
        }
    }

    /// Puts the request's `unanswered_reads` at the head of their queue.
    pub fn finish_request(&mut self, id: QueueId, unanswered_reads: Vec<IndexedRead>) {
        let queue = self.queues.entry(id).or_default();
        queue.request_count -= 1;
        (unanswered_reads.into_iter().rev()).for_each(|read| queue.reads.push_front(read));
        self.update_schedule(id);
    }

    /// Removes the waiting reads of a queue that has an unanswered request.
    pub fn take_reads(&mut self, id: QueueId) -> VecDeque<IndexedRead> {
        std::mem::take(&mut self.queues.entry(id).or_default().reads)
    }

    fn update_schedule(&mut self, id: QueueId) {
        let Some(queue) = self.queues.get_mut(&id).filter(|queue| !queue.is_scheduled) else {
            return;
        };
        let max_count = if id.is_lookup {
            MAX_LOOKUP_COUNT
        } else {
            MAX_BATCH_COUNT
        };
        if !queue.reads.is_empty() && queue.request_count < max_count {
            queue.is_scheduled = true;
            self.schedule.push_back(id);
        } else if queue.request_count == 0 {
            self.queues.remove(&id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_reads(queues: &mut ReadQueues, region: u32, count: usize) {
        let reads = (0..count as u64).map(|index| (index, ReadTarget::Account(index.into())));
        let is_lookup = false;
        queues.push_reads(QueueId { region, is_lookup }, reads);
    }

    #[test]
    fn a_region_without_answers_holds_few_requests_and_the_queues_take_turns() {
        let mut queues = ReadQueues::default();
        push_reads(&mut queues, 0, 100 * MAX_BATCH_READ_COUNT);
        push_reads(&mut queues, 1, 1);
        let mut requests = Vec::from_iter(std::iter::from_fn(|| queues.start_request()));
        assert!(requests.iter().map(|(id, _)| id.region).eq([0, 1, 0, 0, 0]));

        let (id, mut reads) = requests.remove(0);
        queues.finish_request(id, reads.split_off(10));
        requests.push(queues.start_request().unwrap());
        assert_eq!(requests.last().unwrap().1[0].0, 10);
        assert!(queues.start_request().is_none());

        assert_eq!(queues.take_reads(id).len(), 96 * MAX_BATCH_READ_COUNT - 10);
        (requests.into_iter()).for_each(|(id, _)| queues.finish_request(id, Vec::new()));
        assert!(queues.queues.is_empty() && queues.schedule.is_empty());
    }
}
