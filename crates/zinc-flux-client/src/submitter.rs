//! Passes commands or reads to their dispatcher, singly or in groups, and awaits their outcomes.

use std::future::poll_fn;
use std::sync::Arc;

use crate::completion::{Completion, Outcome, OutcomeQueue, SingleOutcome};
use crate::connection::StreamKind;
use crate::dispatcher::Dispatcher;
use crate::error::ClientError;
use crate::pending::{EncodedCommand, PendingCommand};
use crate::submissions::SubmissionSender;
use crate::transport::Transport;

type Encoding = Result<EncodedCommand, ClientError>;

pub(crate) struct Submitter {
    kind: StreamKind,
    transport: Arc<Transport>,
    submissions: SubmissionSender,
}

impl Submitter {
    pub fn new(kind: StreamKind, transport: Arc<Transport>) -> Self {
        Self {
            kind,
            submissions: SubmissionSender::new(transport.config.max_pending_command_count),
            transport,
        }
    }

    /// After an error, nothing is sent to the completion.
    #[inline]
    fn queue_command(
        &self,
        region: u32,
        encode: impl FnOnce() -> Encoding,
        permits_retries: bool,
        create_completion: impl FnOnce() -> Completion,
    ) -> Result<(), ClientError> {
        if self.submissions.is_refusing(region) {
            return Err(ClientError::QueueFull);
        }
        let command = encode()?;
        let create_command = || PendingCommand::new(command, permits_retries, create_completion());
        // There is no dispatcher before the first command, and after its runtime has ended.
        if let Some(receiver) = self.submissions.push_command(region, create_command)? {
            tokio::spawn(Dispatcher::run_dispatcher(
                self.kind,
                self.transport.clone(),
                receiver,
            ));
        }
        Ok(())
    }

    /// Queues the result of `encode`, and returns the future of its outcome.
    #[inline]
    pub fn submit_single(
        &self,
        region: u32,
        encode: impl FnOnce() -> Encoding,
        permits_retries: bool,
    ) -> Result<SingleOutcome, ClientError> {
        let outcome = SingleOutcome::default();
        self.queue_command(region, encode, permits_retries, || {
            outcome.create_completion()
        })?;
        Ok(outcome)
    }

    /// Submits each of `items`, and returns the converted outcomes in the same order. At the limit of
    /// unanswered commands, it waits for its own.
    pub async fn execute_batch<Item, Output>(
        self: &Arc<Self>,
        items: impl IntoIterator<Item = Item>,
        get_region: impl Fn(&Item) -> u32,
        encode: impl Fn(&Item) -> Encoding,
        convert: impl Fn(Outcome) -> Result<Output, ClientError>,
    ) -> Vec<Result<Output, ClientError>> {
        let (mut group, mut results) = (Group::new(self.clone()), Vec::new());
        for (index, item) in items.into_iter().enumerate() {
            results.push(Err(ClientError::QueueFull));
            while let Err(error) = group.submit_command(get_region(&item), || encode(&item), index)
            {
                if error != ClientError::QueueFull || group.is_empty() {
                    results[index] = Err(error);
                    break;
                }
                for (index, outcome) in group.receive_outcomes().await {
                    results[index] = convert(outcome);
                }
            }
        }
        while !group.is_empty() {
            for (index, outcome) in group.receive_outcomes().await {
                results[index] = convert(outcome);
            }
        }
        results
    }
}

/// Commands that share one queue of outcomes. Each has a context.
pub(crate) struct Group<T> {
    submitter: Arc<Submitter>,
    queue: Arc<OutcomeQueue>,
    /// Those of the unanswered commands, and `None` at each of `free_indexes`.
    contexts: Vec<Option<T>>,
    free_indexes: Vec<usize>,
    /// The outcomes that the caller has not yet consumed, in reverse order.
    outcomes: Vec<(usize, Outcome)>,
}

impl<T> Group<T> {
    pub fn new(submitter: Arc<Submitter>) -> Self {
        Self {
            submitter,
            queue: Arc::default(),
            contexts: Vec::new(),
            free_indexes: Vec::new(),
            outcomes: Vec::new(),
        }
    }

    #[inline]
    pub fn submit_command(
        &mut self,
        region: u32,
        encode: impl FnOnce() -> Encoding,
        context: T,
    ) -> Result<(), ClientError> {
        let index = (self.free_indexes.last().copied()).unwrap_or(self.contexts.len());
        let completion = || Completion::Queued(self.queue.clone(), index);
        (self.submitter).queue_command(region, encode, true, completion)?;
        match self.free_indexes.pop() {
            Some(_) => self.contexts[index] = Some(context),
            None => self.contexts.push(Some(context)),
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.free_indexes.len() == self.contexts.len()
    }

    /// Waits for at least one outcome, unless the group is empty.
    pub async fn receive_outcomes(&mut self) -> impl Iterator<Item = (T, Outcome)> {
        if self.outcomes.is_empty() && !self.is_empty() {
            poll_fn(|context| self.queue.poll_outcomes(context, &mut self.outcomes)).await;
            self.outcomes.reverse();
        }
        std::iter::from_fn(|| {
            let (index, outcome) = self.outcomes.pop()?;
            self.free_indexes.push(index);
            let context = self.contexts[index].take();
            Some((context.expect("a command has one outcome"), outcome))
        })
    }
}

impl<T> Drop for Group<T> {
    fn drop(&mut self) {
        self.queue.close();
    }
}
