//! Returns the outcome of a command or a read to its caller.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use parking_lot::Mutex;
use zinc_flux_api::CommandResult;
use zinc_flux_prefetch::{prefetch_bytes, prefetch_struct};

use crate::error::ClientError;

/// The header of a task, and a small future.
const TYPICAL_TASK_BYTES: usize = 384;

pub(crate) type Outcome = Result<Answer, ClientError>;

/// The result of a successful command or read.
#[derive(Clone)]
pub(crate) enum Answer {
    Applied(CommandResult),
    /// The encoded value of a read, which its caller decodes.
    Value(Bytes),
    /// The read was not sent, because something on the way to the node refuses read streams.
    NoStream,
}

impl Answer {
    pub fn into_command_result(self) -> Result<CommandResult, ClientError> {
        match self {
            Self::Applied(result) => Ok(result),
            _ => Err(ClientError::MalformedResponse(
                "a command got the result of a read".into(),
            )),
        }
    }
}

/// The receiver of one command's outcome.
pub(crate) enum Completion {
    Single(Arc<Mutex<Slot>>),
    /// The outcome enters the queue together with this index.
    Queued(Arc<OutcomeQueue>, usize),
}

impl Completion {
    /// Returns whether the caller has left.
    pub fn is_closed(&self) -> bool {
        match self {
            Self::Single(slot) => Arc::strong_count(slot) == 1,
            Self::Queued(queue, _) => queue.is_closed.load(Ordering::Relaxed),
        }
    }

    /// Starts loading the caller's slot, which has left the cache during the round trip.
    #[inline]
    pub fn prefetch_slot(&self) {
        if let Self::Single(slot) = self {
            prefetch_struct(&**slot);
        }
    }

    /// Starts loading the caller's task. It reads the slot.
    #[inline]
    pub fn prefetch_task(&self) {
        if let Self::Single(slot) = self
            && let Slot::Awaited(waker) = &*slot.lock()
        {
            prefetch_bytes(waker.data().addr(), TYPICAL_TASK_BYTES);
        }
    }

    #[inline]
    pub fn send_outcome(self, outcome: Outcome) {
        match self {
            Self::Single(slot) => {
                let previous_slot = std::mem::replace(&mut *slot.lock(), Slot::Ready(outcome));
                if let Slot::Awaited(waker) = previous_slot {
                    waker.wake();
                }
            }
            Self::Queued(queue, index) => {
                let mut state = queue.state.lock();
                state.outcomes.push((index, outcome));
                if let Some(waker) = state.waker.take() {
                    drop(state);
                    waker.wake();
                }
            }
        }
    }
}

#[derive(Default)]
pub(crate) enum Slot {
    #[default]
    Empty,
    Awaited(Waker),
    Ready(Outcome),
}

/// The future of one outcome. It takes no task budget, because each poll of a `FuturesUnordered`
/// would otherwise wake all its commands again.
#[derive(Default)]
pub(crate) struct SingleOutcome(Arc<Mutex<Slot>>);

impl SingleOutcome {
    pub fn create_completion(&self) -> Completion {
        Completion::Single(self.0.clone())
    }
}

impl Future for SingleOutcome {
    type Output = Outcome;

    #[inline]
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome> {
        let mut slot = self.0.lock();
        *slot = match std::mem::take(&mut *slot) {
            Slot::Ready(outcome) => return Poll::Ready(outcome),
            Slot::Awaited(waker) if waker.will_wake(context.waker()) => Slot::Awaited(waker),
            _ => Slot::Awaited(context.waker().clone()),
        };
        Poll::Pending
    }
}

/// The outcomes that a group has not yet received.
#[derive(Default)]
pub(crate) struct OutcomeQueue {
    state: Mutex<QueueState>,
    is_closed: AtomicBool,
}

#[derive(Default)]
struct QueueState {
    outcomes: Vec<(usize, Outcome)>,
    waker: Option<Waker>,
}

impl OutcomeQueue {
    /// Exchanges the queued outcomes, once there are some, for the empty `outcomes`.
    pub fn poll_outcomes(
        &self,
        context: &Context<'_>,
        outcomes: &mut Vec<(usize, Outcome)>,
    ) -> Poll<()> {
        let mut state = self.state.lock();
        if state.outcomes.is_empty() {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        std::mem::swap(&mut state.outcomes, outcomes);
        Poll::Ready(())
    }

    pub fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }
}
