//! Returns the outcome of a command to its caller.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use zinc_flux_api::CommandResult;

use crate::error::ClientError;

pub(crate) type Outcome = Result<CommandResult, ClientError>;

/// The receiver of one command's outcome.
pub(crate) enum Completion {
    Single(oneshot::Sender<Outcome>),
    /// The outcome enters the queue together with this index.
    Queued(Arc<OutcomeQueue>, usize),
}

impl Completion {
    /// Returns whether the caller has left.
    pub fn is_closed(&self) -> bool {
        match self {
            Self::Single(sender) => sender.is_closed(),
            Self::Queued(queue, _) => queue.is_closed.load(Ordering::Relaxed),
        }
    }

    #[inline]
    pub fn send_outcome(self, outcome: Outcome) {
        match self {
            Self::Single(sender) => _ = sender.send(outcome),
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

/// The outcomes that a pipeline has not yet received.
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
