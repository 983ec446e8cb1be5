//! The queue from the callers to the dispatcher, which bounds the number of unanswered commands.
//!
//! Invariant: a client has at most twice `max_count` unanswered commands, and only regions with few
//! of them can exceed `max_count`. A stalled or overloaded region thus blocks no other. A command
//! stops counting before its caller gets the outcome.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::completion::Completion;
use crate::error::ClientError;
use crate::pending::{FinishedCommand, PendingCommand};

/// Beyond the limit, a region may still hold the limit divided by this.
const RESERVE_DIVISOR: u64 = 64;
const PREFETCH_DISTANCE: usize = 8;
const NO_REGION: u64 = u64::MAX;

#[derive(Default)]
struct State {
    commands: Vec<PendingCommand>,
    /// The numbers of unanswered commands, which include `commands`.
    total_count: u64,
    counts_by_region: FxHashMap<u32, u64>,
    has_receiver: bool,
    is_sender_dropped: bool,
    receiver_waker: Option<Waker>,
}

struct Queue {
    max_count: u64,
    state: Mutex<State>,
    /// The region that was last refused, until a command ends. It changes only under the lock, and
    /// lets refusals skip the lock, on which they would stall the dispatcher.
    refused_region: AtomicU64,
}

pub(crate) struct SubmissionSender(Arc<Queue>);

/// Dropping it forgets every unanswered command, so that a new dispatcher can start.
pub(crate) struct SubmissionReceiver(Arc<Queue>);

impl SubmissionSender {
    pub fn new(max_count: u32) -> Self {
        Self(Arc::new(Queue {
            max_count: max_count.into(),
            state: Mutex::default(),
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
        let (max_count, mut guard) = (self.0.max_count, self.0.state.lock());
        let state = &mut *guard;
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
