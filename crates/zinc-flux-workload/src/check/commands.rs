//! Matches commands with their replies.
//!
//! Invariant checked: all definite replies to one command agree. A command is retained until its
//! outcome is known and no further reply is due.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use zinc_flux_ledger::CommandKey;

use super::accounts::Accounts;
use super::{Correctness, Generation, Listener};
use crate::history::{CommandObservation, ReplyObservation, ReplyOutcome};

struct CommandRecord {
    command: CommandObservation,
    outcome: ReplyOutcome,
    reply_count: u32,
    /// Whether the listener has received the command.
    is_reported: bool,
}

#[derive(Default)]
pub(super) struct CommandChecker {
    records: FxHashMap<CommandKey, CommandRecord>,
    /// The commands that have all their replies, oldest first.
    answered_keys: VecDeque<(Generation, CommandKey)>,
    accounts: Accounts,
}

impl CommandChecker {
    pub fn count_records(&self) -> usize {
        self.records.len()
    }

    pub fn record_command(&mut self, command: CommandObservation) {
        self.accounts.add_account(&command);
        let record = CommandRecord {
            command,
            outcome: ReplyOutcome::Unknown,
            reply_count: 0,
            is_reported: false,
        };
        self.records.insert(command.key, record);
    }

    pub fn record_reply(
        &mut self,
        reply: &ReplyObservation,
        generation: Generation,
        result: &mut Correctness,
        listener: &mut impl Listener,
    ) {
        let Some(record) = self.records.get_mut(&reply.key) else {
            return;
        };
        record.reply_count += 1;
        if reply.outcome != ReplyOutcome::NotAdmitted && !record.is_reported {
            record.is_reported = true;
            listener.handle_command(&record.command, Some(reply));
        }
        match (record.outcome, reply.outcome) {
            (_, ReplyOutcome::Unknown | ReplyOutcome::NotAdmitted) => {}
            (ReplyOutcome::Unknown, outcome) => {
                record.outcome = outcome;
                self.accounts.add_command(&record.command, outcome);
            }
            (known_outcome, outcome) if known_outcome == outcome => {}
            (known_outcome, _) => {
                if known_outcome.excludes_effect() && reply.outcome == ReplyOutcome::Applied {
                    record.outcome = ReplyOutcome::Applied;
                    self.accounts.add_command(&record.command, record.outcome);
                }
                result.duplicate_command_effect_count += 1;
                result.add_finding(format_args!(
                    "command {} was both {known_outcome:?} and {:?}",
                    reply.key, reply.outcome
                ));
            }
        }
        if record.outcome == ReplyOutcome::Shed {
            // Every attempt has been answered.
            self.records.remove(&reply.key);
        } else if record.outcome != ReplyOutcome::Unknown
            && record.reply_count > record.command.is_duplicated.into()
        {
            self.answered_keys.push_back((generation, reply.key));
        }
    }

    /// Drops the commands that had all their replies before the previous barrier.
    pub fn release_commands(&mut self, now: Generation) {
        while let Some((_, key)) =
            (self.answered_keys).pop_front_if(|(generation, _)| now.has_causes_of(*generation))
        {
            self.records.remove(&key);
        }
    }

    /// Returns the accounts, with the effects of the commands whose outcome is unknown.
    pub fn finish(mut self, listener: &mut impl Listener) -> Accounts {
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
