//! Many concurrent commands from one task, without a future for each.

use std::borrow::Borrow;

use zinc_flux_api::{Command, CommandResult};

use crate::completion::Answer;
use crate::pending::EncodedCommand;
use crate::submitter::Group;
use crate::{Client, ClientError};

/// Submits commands without waiting, and returns their outcomes as they arrive, each with the
/// `context` of its submission. Commands have no defined order.
///
/// Dropping it ends the retries of its unanswered commands, whose outcomes stay unknown.
pub struct Pipeline<T>(Group<T>);

impl Client {
    /// Returns an empty pipeline. It shares the client's connections and limits.
    pub fn create_pipeline<T>(&self) -> Pipeline<T> {
        Pipeline(Group::new(self.commands.clone()))
    }

    /// Executes independent `commands` concurrently, and returns their outcomes in the same order.
    ///
    /// Each outcome is that of [`Client::execute_command`]. At `max_pending_command_count`, the
    /// call waits for its earlier commands before it takes the next one from the iterator.
    pub async fn execute_commands<C: Borrow<Command>>(
        &self,
        commands: impl IntoIterator<Item = C>,
    ) -> Vec<Result<CommandResult, ClientError>> {
        let batch = self.commands.execute_batch(
            commands,
            |command: &C| command.borrow().region,
            |command: &C| EncodedCommand::new(command.borrow()),
            |outcome| outcome?.into_command_result(),
        );
        batch.await
    }
}

impl<T> Pipeline<T> {
    /// Starts `command`, as [`Client::execute_command`] does. It must be called on a Tokio runtime.
    ///
    /// After an error, which is [`ClientError::QueueFull`] or [`ClientError::Invalid`], nothing was
    /// sent and no outcome follows.
    #[inline]
    pub fn submit_command(&mut self, command: &Command, context: T) -> Result<(), ClientError> {
        (self.0).submit_command(command.region, || EncodedCommand::new(command), context)
    }

    /// Returns whether every outcome has been consumed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Waits for at least one outcome, and returns all that have arrived. If the pipeline
    /// [is empty](Self::is_empty), it returns none at once.
    ///
    /// No outcome is lost if the call is cancelled, as by `select!`, or the iterator is dropped.
    pub async fn receive_outcomes(
        &mut self,
    ) -> impl Iterator<Item = (T, Result<CommandResult, ClientError>)> {
        (self.0.receive_outcomes().await)
            .map(|(context, outcome)| (context, outcome.and_then(Answer::into_command_result)))
    }
}
