//! Matches commands with their replies.
//!
//! Invariant checked: all definite replies to one command agree. A command is retained until its
//! outcome is known and no further reply is due, and its outcome for two more barriers.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::CommandKey;

use super::accounts::Accounts;
use super::{Correctness, Generation, Listener};
use crate::history::{CommandObservation, ReplyObservation, ReplyOutcome};
use crate::key_map::KeyMap;

struct CommandRecord {
    command: CommandObservation,
    outcome: ReplyOutcome,
    reply_count: u32,
    /// Whether the listener has received the command.
    is_reported: bool,
}

#[derive(Default)]
pub(super) struct CommandChecker {
    records: KeyMap<CommandRecord>,
    /// The completed commands that have all their replies, oldest first. Further replies are rare,
    /// so each command is looked up in `extra_replies`, which stays in the cache.
    answered_commands: VecDeque<(Generation, CommandKey, ReplyOutcome)>,
    /// The definite replies to retries of those commands.
    extra_replies: FxHashMap<CommandKey, (Generation, Vec<ReplyOutcome>)>,
    accounts: Accounts,
}

fn compare_outcomes(
    key: CommandKey,
    first: ReplyOutcome,
    second: ReplyOutcome,
    result: &mut Correctness,
) {
    if first != second {
        result.duplicate_command_effect_count += 1;
        result.add_finding(format_args!(
            "command {key} was both {first:?} and {second:?}"
        ));
    }
}

impl CommandChecker {
    pub fn count_records(&self) -> usize {
        self.records.len() + self.answered_commands.len() + self.extra_replies.len()
    }

    pub fn record_command(&mut self, command: CommandObservation) {
        let record = CommandRecord {
            command,
            outcome: ReplyOutcome::Unknown,
            reply_count: 0,
            is_reported: false,
        };
        self.records.insert(command.key, record);
    }

    pub fn record_shed_command(
        &mut self,
        command: &CommandObservation,
        listener: &mut impl Listener,
    ) {
        let reply = ReplyObservation {
            key: command.key,
            time_us: command.scheduled_us,
            outcome: ReplyOutcome::Shed,
        };
        listener.handle_command(command, Some(&reply));
        self.accounts.add_command(command, reply.outcome);
    }

    pub fn record_reply(
        &mut self,
        reply: &ReplyObservation,
        generation: Generation,
        result: &mut Correctness,
        listener: &mut impl Listener,
    ) {
        let is_definite = reply.outcome.is_completed() || reply.outcome == ReplyOutcome::Shed;
        let Entry::Occupied(mut entry) = self.records.entry(reply.key) else {
            if is_definite {
                let replies = self.extra_replies.entry(reply.key);
                (replies.or_insert((generation, Vec::new())).1).push(reply.outcome);
            }
            return;
        };
        let record = entry.get_mut();
        record.reply_count += 1;
        if reply.outcome != ReplyOutcome::NotAdmitted && !record.is_reported {
            record.is_reported = true;
            listener.handle_command(&record.command, Some(reply));
        }
        if is_definite && record.outcome == ReplyOutcome::Unknown {
            record.outcome = reply.outcome;
            self.accounts.add_command(&record.command, reply.outcome);
        } else if is_definite {
            compare_outcomes(reply.key, record.outcome, reply.outcome, result);
        }
        if record.outcome == ReplyOutcome::Shed {
            // Every attempt has been answered.
            entry.remove();
        } else if record.outcome.is_completed()
            && record.reply_count > record.command.is_duplicated.into()
        {
            (self.answered_commands).push_back((generation, reply.key, record.outcome));
            entry.remove();
        }
    }

    /// Drops the commands that had all their replies before the previous barrier.
    pub fn release_commands(&mut self, now: Generation, result: &mut Correctness) {
        while let Some((_, key, outcome)) =
            (self.answered_commands).pop_front_if(|(generation, ..)| now.has_causes_of(*generation))
        {
            for extra_outcome in self
                .extra_replies
                .remove(&key)
                .into_iter()
                .flat_map(|replies| replies.1)
            {
                compare_outcomes(key, outcome, extra_outcome, result);
            }
        }
        (self.extra_replies).retain(|_, (generation, _)| !now.has_causes_of(*generation));
    }

    /// Returns the accounts, with the effects of the commands whose outcome is unknown.
    pub fn finish(mut self, result: &mut Correctness, listener: &mut impl Listener) -> Accounts {
        self.release_commands(Generation::END, result);
        for record in self.records.values() {
            if !record.is_reported {
                listener.handle_command(&record.command, None);
            }
            if record.outcome == ReplyOutcome::Unknown {
                self.accounts.add_command(&record.command, record.outcome);
            }
        }
        self.accounts
    }
}
