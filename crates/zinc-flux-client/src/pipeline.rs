//! Many concurrent commands from one task, without a future for each.

use std::borrow::Borrow;
use std::future::poll_fn;
use std::sync::Arc;

use zinc_flux_api::{Command, CommandResult};

use crate::completion::{Completion, Outcome, OutcomeQueue};
use crate::{Client, ClientError};

/// Submits commands without waiting, and returns their outcomes as they arrive, each with the
/// `context` of its submission. Commands have no defined order.
///
/// Dropping it ends the retries of its unanswered commands, whose outcomes stay unknown.
pub struct Pipeline<T> {
    client: Client,
    queue: Arc<OutcomeQueue>,
    /// Those of the unanswered commands, and `None` at each of `free_indexes`.
    contexts: Vec<Option<T>>,
    free_indexes: Vec<usize>,
    /// The outcomes that the caller has not yet consumed, in reverse order.
    outcomes: Vec<(usize, Outcome)>,
}

impl Client {
    /// Returns an empty pipeline. It shares the client's connections and limits.
    pub fn create_pipeline<T>(&self) -> Pipeline<T> {
        Pipeline {
            client: self.clone(),
            queue: Arc::default(),
            contexts: Vec::new(),
            free_indexes: Vec::new(),
            outcomes: Vec::new(),
        }
    }

    /// Executes independent `commands` concurrently, and returns their outcomes in the same order.
    ///
    /// Each outcome is that of [`Client::execute_command`]. At `max_pending_command_count`, the
    /// call waits for its earlier commands before it takes the next one from the iterator.
    pub async fn execute_commands(
        &self,
        commands: impl IntoIterator<Item = impl Borrow<Command>>,
    ) -> Vec<Result<CommandResult, ClientError>> {
        let (mut pipeline, mut outcomes) = (self.create_pipeline(), Vec::new());
        for (index, command) in commands.into_iter().enumerate() {
            outcomes.push(Err(ClientError::QueueFull));
            while let Err(error) = pipeline.submit_command(command.borrow(), index) {
                if error != ClientError::QueueFull || pipeline.is_empty() {
                    outcomes[index] = Err(error);
                    break;
                }
                pipeline.store_outcomes(&mut outcomes).await;
            }
        }
        while !pipeline.is_empty() {
            pipeline.store_outcomes(&mut outcomes).await;
        }
        outcomes
    }
}

impl Pipeline<usize> {
    async fn store_outcomes(&mut self, outcomes: &mut [Outcome]) {
        for (index, outcome) in self.receive_outcomes().await {
            outcomes[index] = outcome;
        }
    }
}

impl<T> Pipeline<T> {
    /// Starts `command`, as [`Client::execute_command`] does. It must be called on a Tokio runtime.
    ///
    /// After an error, which is [`ClientError::QueueFull`] or [`ClientError::Invalid`], nothing was
    /// sent and no outcome follows.
    #[inline]
    pub fn submit_command(&mut self, command: &Command, context: T) -> Result<(), ClientError> {
        let index = (self.free_indexes.last().copied()).unwrap_or(self.contexts.len());
        let completion = || Completion::Queued(self.queue.clone(), index);
        (self.client).queue_command(command, true, completion)?;
        match self.free_indexes.pop() {
            Some(_) => self.contexts[index] = Some(context),
            None => self.contexts.push(Some(context)),
        }
        Ok(())
    }

    /// Returns whether every outcome has been consumed.
    pub fn is_empty(&self) -> bool {
        self.free_indexes.len() == self.contexts.len()
    }

    /// Waits for at least one outcome, and returns all that have arrived. If the pipeline
    /// [is empty](Self::is_empty), it returns none at once.
    ///
    /// No outcome is lost if the call is cancelled, as by `select!`, or the iterator is dropped.
    pub async fn receive_outcomes(
        &mut self,
    ) -> impl Iterator<Item = (T, Result<CommandResult, ClientError>)> {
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

impl<T> Drop for Pipeline<T> {
    fn drop(&mut self) {
        self.queue.close();
    }
}
