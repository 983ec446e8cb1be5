//! The queue from the callers to the dispatcher, which bounds the number of unanswered commands.
//!
//! Invariant: a client has at most twice `max_count` unanswered commands, and only regions with few
//! of them can exceed `max_count`. A stalled or overloaded region thus blocks no other. A command
//! stops counting before its caller gets the outcome.
//!
//! Far below the limit, a thread gets credit for further commands, which it queues in a shard of its
//! own. A shard has credit only while the dispatcher is due to run, and loses it before any refusal.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::completion::Completion;
use crate::error::ClientError;
use crate::pending::{FinishedCommand, PendingCommand};
use crate::thread_shards::{ThreadShards, get_shard_index};

/// Beyond the limit, a region may still hold the limit divided by this.
const RESERVE_DIVISOR: u64 = 64;
const SHARD_CREDIT: u64 = 256;
const PREFETCH_DISTANCE: usize = 8;
const NO_REGION: u64 = u64::MAX;

#[derive(Default)]
struct Shard {
    commands: Vec<PendingCommand>,
    /// The number of further commands that it takes.
    credit: u64,
}

#[derive(Default)]
struct State {
    commands: Vec<PendingCommand>,
    /// The numbers of unanswered commands, which include `commands`. The total also includes the
    /// commands and the credit of the shards.
    total_count: u64,
    counts_by_region: FxHashMap<u32, u64>,
    /// The indexes of the shards with commands or credit.
    open_shards: Vec<usize>,
    has_receiver: bool,
    is_sender_dropped: bool,
    receiver_waker: Option<Waker>,
}

struct Queue {
    max_count: u64,
    state: Mutex<State>,
    /// No thread waits for `state` while it holds a shard.
    shards: ThreadShards<Shard>,
    /// The region that was last refused, until a command ends. It changes only under the lock, and
    /// lets refusals skip the lock, on which they would stall the dispatcher.
    refused_region: AtomicU64,
}

impl Queue {
    /// Moves the commands of the open shards with an index that `is_selected` to `state`, and revokes their credit.
    fn close_shards(&self, state: &mut State, is_selected: impl Fn(usize) -> bool) {
        for index in state
            .open_shards
            .extract_if(.., |index| is_selected(*index))
        {
            let mut shard = self.shards.get_shard(index).lock();
            state.total_count -= std::mem::take(&mut shard.credit);
            for run in
                (shard.commands).chunk_by(|left, right| left.get_region() == right.get_region())
            {
                *state
                    .counts_by_region
                    .entry(run[0].get_region())
                    .or_default() += run.len() as u64;
            }
            state.commands.append(&mut shard.commands);
        }
    }
}

pub(crate) struct SubmissionSender(Arc<Queue>);

/// Dropping it forgets every unanswered command, so that a new dispatcher can start.
pub(crate) struct SubmissionReceiver(Arc<Queue>);

impl SubmissionSender {
    pub fn new(max_count: u32) -> Self {
        Self(Arc::new(Queue {
            max_count: max_count.into(),
            state: Mutex::default(),
            shards: ThreadShards::default(),
            refused_region: AtomicU64::new(NO_REGION),
        }))
    }

    /// Returns whether a command for `region` is known to be refused, which spares its encoding.
    #[inline]
    pub fn is_refusing(&self, region: u32) -> bool {
        self.0.refused_region.load(Ordering::Relaxed) == u64::from(region)
    }

    /// Queues the result of `create_command`. Returns a receiver if the queue has none.
    #[inline]
    pub fn push_command(
        &self,
        region: u32,
        create_command: impl FnOnce() -> PendingCommand,
    ) -> Result<Option<SubmissionReceiver>, ClientError> {
        let shard_index = get_shard_index();
        let mut shard = self.0.shards.get_shard(shard_index).lock();
        if shard.credit > 0 {
            shard.credit -= 1;
            shard.commands.push(create_command());
            return Ok(None);
        }
        drop(shard);
        let (max_count, mut guard) = (self.0.max_count, self.0.state.lock());
        let state = &mut *guard;
        let is_near_limit = state.total_count + SHARD_CREDIT > max_count / 2;
        (self.0).close_shards(state, |index| is_near_limit || index == shard_index);
        let region_count = state.counts_by_region.entry(region).or_default();
        if state.total_count >= max_count
            && (*region_count >= max_count / RESERVE_DIVISOR || state.total_count >= 2 * max_count)
        {
            (self.0.refused_region).store(region.into(), Ordering::Relaxed);
            return Err(ClientError::QueueFull);
        }
        *region_count += 1;
        state.total_count += 1;
        state.commands.push(create_command());
        if !is_near_limit {
            state.total_count += SHARD_CREDIT;
            state.open_shards.push(shard_index);
            self.0.shards.get_shard(shard_index).lock().credit = SHARD_CREDIT;
        }
        let had_receiver = std::mem::replace(&mut state.has_receiver, true);
        if let Some(waker) = state.receiver_waker.take() {
            drop(guard);
            waker.wake();
        }
        Ok((!had_receiver).then(|| SubmissionReceiver(self.0.clone())))
    }
}

impl Drop for SubmissionSender {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.is_sender_dropped = true;
        if let Some(waker) = state.receiver_waker.take() {
            drop(state);
            waker.wake();
        }
    }
}

impl SubmissionReceiver {
    /// Exchanges the queued commands, once there are some, for the empty `commands`. The result is
    /// false if the sender is dropped.
    pub fn poll_commands(
        &self,
        context: &Context<'_>,
        commands: &mut Vec<PendingCommand>,
    ) -> Poll<bool> {
        let mut state = self.0.state.lock();
        if state.commands.is_empty() && !state.is_sender_dropped {
            state.receiver_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        self.0.close_shards(&mut state, |_| true);
        std::mem::swap(&mut state.commands, commands);
        Poll::Ready(!state.is_sender_dropped)
    }

    pub fn has_commands(&self) -> bool {
        !self.0.state.lock().commands.is_empty()
    }

    /// Frees the capacity of `commands`, and then sends their outcomes.
    pub fn finish_commands(&self, commands: &mut Vec<FinishedCommand>) {
        if commands.is_empty() {
            return;
        }
        for run in commands.chunk_by(|left, right| left.region == right.region) {
            let mut state = self.0.state.lock();
            (self.0.refused_region).store(NO_REGION, Ordering::Relaxed);
            state.total_count -= run.len() as u64;
            *state.counts_by_region.entry(run[0].region).or_default() -= run.len() as u64;
        }
        let mut commands = commands.drain(..);
        while let Some(command) = commands.next() {
            let get_completion = |index| {
                commands
                    .as_slice()
                    .get(index)
                    .map(|next: &FinishedCommand| &next.completion)
            };
            get_completion(2 * PREFETCH_DISTANCE).map(Completion::prefetch_slot);
            get_completion(PREFETCH_DISTANCE).map(Completion::prefetch_task);
            command.completion.send_outcome(command.outcome);
        }
    }
}

impl Drop for SubmissionReceiver {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (self.0.refused_region).store(NO_REGION, Ordering::Relaxed);
        self.0.close_shards(&mut state, |_| true);
        // Dropping its commands wakes their callers, which must not happen under the lock.
        let _old_state = std::mem::take(&mut *state);
        drop(state);
    }
}

#[cfg(test)]
mod tests {
    use zinc_flux_api::{Command, CommandKey};

    use super::*;
    use crate::completion::SingleOutcome;
    use crate::pending::EncodedCommand;

    fn push_command(
        sender: &SubmissionSender,
        region: u32,
    ) -> Result<Option<SubmissionReceiver>, ClientError> {
        let (key, operations) = (CommandKey::new(1, 0), Vec::new());
        let command = EncodedCommand::new(&Command {
            region,
            key,
            operations,
        })
        .unwrap();
        let completion = SingleOutcome::default().create_completion();
        sender.push_command(region, || PendingCommand::new(command, true, completion))
    }

    #[test]
    fn concurrent_threads_get_exactly_the_limit() {
        const MAX_COUNT: usize = 10_000;
        let sender = SubmissionSender::new(MAX_COUNT as u32);
        let receiver = push_command(&sender, 0).unwrap().unwrap();
        let push_until_full = || {
            (0..)
                .take_while(|_| push_command(&sender, 0).is_ok())
                .count()
        };
        let (mut commands, context) = (Vec::new(), Context::from_waker(Waker::noop()));
        // The credit of this thread stays unused in the first round.
        for expected_count in [MAX_COUNT - 1, MAX_COUNT] {
            let count: usize = std::thread::scope(|scope| {
                let threads = [(); 40].map(|()| scope.spawn(push_until_full));
                threads.map(|thread| thread.join().unwrap()).iter().sum()
            });
            assert_eq!(count, expected_count);
            assert!(receiver.poll_commands(&context, &mut commands).is_ready());
            assert_eq!(commands.len(), MAX_COUNT);
            let failures = commands.drain(..).map(PendingCommand::finish_with_failure);
            receiver.finish_commands(&mut failures.collect());
        }
    }

    #[test]
    fn a_full_region_leaves_a_bounded_reserve_for_the_others() {
        let sender = SubmissionSender::new(128);
        let receiver = push_command(&sender, 0).unwrap().unwrap();
        let fill_region = |region| {
            let is_admitted =
                || !sender.is_refusing(region) && push_command(&sender, region).is_ok();
            (0..).take_while(|_| is_admitted()).count()
        };
        assert_eq!(1 + fill_region(0), 128);
        let reserves = Vec::from_iter((1..100).map(fill_region));
        assert_eq!(reserves[0], 2);
        assert_eq!(reserves.iter().sum::<usize>(), 128);

        let (mut commands, context) = (Vec::new(), Context::from_waker(Waker::noop()));
        assert_eq!(
            receiver.poll_commands(&context, &mut commands),
            Poll::Ready(true)
        );
        let failures = commands
            .into_iter()
            .map(PendingCommand::finish_with_failure);
        receiver.finish_commands(&mut failures.collect());
        assert!(!sender.is_refusing(99));
        assert_eq!(fill_region(1), 128);

        drop(receiver);
        let _new_receiver = push_command(&sender, 1).unwrap().unwrap();
        assert_eq!(1 + fill_region(1), 128);
    }
}
