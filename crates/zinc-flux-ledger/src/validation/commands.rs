//! Validates the commands and effects of a record, beyond the balance that replicas check.
//!
//! Invariant: every effect that adds units from another region counts its input tag.

use smallvec::SmallVec;

use super::{RecordCheck, ValidationError, check_entry};
use crate::codec::{Reader, check_field};
use crate::command_batch::{Item, ItemReader};
use crate::record::{CommandEntry, LoggedCommand};
use crate::state::{Effect, Payload, measure_entry};
use crate::{AccountId, CommandOutcome, FeedEntry, Location, Message, Operation, RegionId};

/// The regions to which the effects of one entry have sent deliveries.
type Receivers = SmallVec<[RegionId; 4]>;

/// A write of one entry's effects to the state of an account.
struct EntryWrite {
    account: AccountId,
    key: String,
    /// The size of the entry, and of the account's state, after the write.
    entry_bytes: usize,
    state_bytes: usize,
}

/// What the effects of one entry have done to the accounts' states, before the state applies them.
#[derive(Default)]
struct EntryWrites {
    writes: SmallVec<[EntryWrite; 4]>,
    /// The accounts that were created or have arrived. Every replica has their states in memory.
    loaded_accounts: SmallVec<[AccountId; 4]>,
}

/// The addressee's leader would discard such assets, and so write a record that no replica applies.
fn check_message(message: &Message) -> Result<(), ValidationError> {
    check_entry(
        message.has_valid_assets(),
        "assets in a message of a kind that has none",
    )
}

impl RecordCheck<'_> {
    /// Checks `entry` before it is applied.
    pub(super) fn check_command(&mut self, entry: CommandEntry) -> Result<(), ValidationError> {
        let (header, items) = match entry {
            CommandEntry::Single(command) => return self.check_single_command(&command),
            CommandEntry::FlatRun(header, items) => (header, items),
        };
        self.check_feed_position(header.previous_sequence, header.tick)?;
        for item in ItemReader::new(items) {
            let Item::Flat(command) = item else {
                break;
            };
            for operation in command.list_operations() {
                operation.visit_locations(
                    |_| (),
                    |quantity, _| self.field_totals.mark_written(quantity.0.into()),
                );
                if let Some((reason, _)) =
                    operation.get_writes().ok().and_then(|writes| writes.reason)
                {
                    check_entry(
                        self.state.reasons.contains_reason(reason),
                        "a new reason in a run",
                    )?;
                }
            }
        }
        Ok(())
    }

    fn check_feed_position(
        &mut self,
        previous_sequence: u64,
        tick: u64,
    ) -> Result<(), ValidationError> {
        self.is_deferrable = false;
        let is_next = previous_sequence == self.state.command_count;
        check_field(is_next, "previous sequence", previous_sequence as usize)?;
        Ok(check_field(tick == self.state.tick, "tick", tick as usize)?)
    }

    /// Replicas store most feed entries undecoded, but their readers decode them.
    fn check_single_command(&mut self, command: &LoggedCommand) -> Result<(), ValidationError> {
        let mut reader = Reader::new(command.feed_entry);
        let entry: FeedEntry = reader.read_value()?;
        reader.check_end()?;
        self.check_feed_position(entry.sequence.wrapping_sub(1), entry.tick)?;
        let (has_outputs, is_applied) = match &entry.outcome {
            CommandOutcome::Applied { outputs } => (!outputs.is_empty(), true),
            CommandOutcome::Refused { .. } => (true, false),
        };
        let is_consistent = command.has_outputs == has_outputs
            && command.has_source_or_sink == entry.command.changes_totals(&entry.outcome)
            && (is_applied || command.effects.is_empty());
        check_entry(is_consistent, "a command that contradicts its outcome")?;
        self.check_effects(command.effects, &entry.command.operations)
    }

    /// Checks the encoded `effects` of `operations` before they are applied.
    pub(super) fn check_effects(
        &mut self,
        effects: &[u8],
        operations: &[Operation],
    ) -> Result<(), ValidationError> {
        self.is_deferrable = false;
        let (mut reader, mut writes) = (Reader::new(effects), EntryWrites::default());
        let mut receivers = Receivers::new();
        while !reader.is_empty() {
            match reader.read_value()? {
                Effect::Balance(write) => {
                    if let Location::Cell(_) = write.location {
                        self.field_totals.mark_written(write.quantity.0.into());
                    }
                }
                Effect::ReasonTotal { reason, .. } => self.check_reason(&reason)?,
                Effect::SendAccount {
                    to_region,
                    is_continuation,
                    ..
                } => self.check_delivery(to_region, is_continuation, &mut receivers)?,
                Effect::SendMessage {
                    to_region,
                    message,
                    is_continuation,
                } => {
                    self.check_delivery(to_region, is_continuation, &mut receivers)?;
                    check_message(&message)?;
                }
                Effect::HoldMessage(message) => check_message(&message)?,
                Effect::SetHistoryId(id) => {
                    // A receiver would take the deliveries of an earlier history for duplicates.
                    let ids = self.state.deliveries.get_history_id() + 1..1 << 127;
                    check_field(ids.contains(&id), "history ID", id as usize)?;
                }
                Effect::ReceiveHistoryDelivery {
                    stream,
                    history_id,
                    state_version,
                    mut delivery,
                } => {
                    delivery.history_id = history_id;
                    let is_applied =
                        (self.state.deliveries).has_applied(stream, delivery.get_position());
                    check_entry(!is_applied, "an applied delivery")?;
                    self.add_tag(delivery.compute_tag(stream, history_id, state_version));
                    if let Payload::Account(account, _) = delivery.payload {
                        writes.loaded_accounts.push(account);
                    }
                }
                Effect::ReceivePayments(run) => {
                    check_entry(!run.is_applied_by(self.state), "applied payments")?;
                    self.add_tag(run.compute_tag());
                }
                Effect::PutAccountEntry {
                    account,
                    key,
                    operation_index,
                    state_bytes,
                    ..
                } => {
                    // The state refuses any other operation.
                    if let Some(Operation::Put { value, .. }) =
                        operations.get(usize::from(operation_index))
                    {
                        let write = EntryWrite::new(account, key, Some(value), state_bytes);
                        self.check_entry_write(write, &mut writes)?;
                    }
                }
                Effect::SetAccountEntry {
                    account,
                    key,
                    entry,
                    state_bytes,
                } => {
                    let value = entry.as_ref().map(|entry| &entry.value[..]);
                    let write = EntryWrite::new(account, key, value, state_bytes);
                    self.check_entry_write(write, &mut writes)?;
                }
                Effect::ReceiveDelivery(..)
                | Effect::RetainOfferId(..)
                | Effect::DropOfferIds(..)
                | Effect::EvictOfferIds(..) => {
                    check_entry(false, "an effect of an earlier format")?
                }
                Effect::PutEntry { account, .. } | Effect::SetEntry { account, .. } => {
                    check_entry(account.is_none(), "an effect of an earlier format")?
                }
                Effect::CreateAccount { account, .. } => writes.loaded_accounts.push(account),
                Effect::CloseAccount(_)
                | Effect::SendParcel { .. }
                | Effect::ReleaseMessage(_)
                | Effect::SetOffer(..)
                | Effect::SetMadeOffer(..)
                | Effect::Cause(_)
                | Effect::Memo(_)
                | Effect::Notice(..) => {}
            }
        }
        Ok(())
    }

    /// A delivery that continues another command's would make the receiver apply that one again.
    fn check_delivery(
        &mut self,
        region: RegionId,
        is_continuation: bool,
        receivers: &mut Receivers,
    ) -> Result<(), ValidationError> {
        let has_predecessor = receivers.contains(&region);
        check_entry(
            has_predecessor || !is_continuation,
            "a delivery that continues none",
        )?;
        receivers.extend((!has_predecessor).then_some(region));
        self.max_receiver = self.max_receiver.max(Some(region));
        Ok(())
    }

    /// A replica that has the account's state on disk takes the state's size from the effect.
    fn check_entry_write(
        &self,
        write: EntryWrite,
        earlier: &mut EntryWrites,
    ) -> Result<(), ValidationError> {
        let account_writes =
            (earlier.writes.iter().rev()).filter(|other| other.account == write.account);
        let is_loaded = earlier.loaded_accounts.contains(&write.account);
        let Some(account) = (self.state.accounts.get_account(write.account)).filter(|_| !is_loaded)
        else {
            return Ok(());
        };
        let stored_entries = account.state.load().map_err(ValidationError::Unreadable)?;
        let previous_bytes = (account_writes.clone().next())
            .map_or(account.state.measure_bytes(), |other| other.state_bytes);
        let removed_bytes = match account_writes.clone().find(|other| other.key == write.key) {
            Some(other) => other.entry_bytes,
            None => (stored_entries.get(&write.key))
                .map_or(0, |entry| measure_entry(&write.key, &entry.value)),
        };
        let is_exact = write.state_bytes + removed_bytes == previous_bytes + write.entry_bytes;
        check_field(is_exact, "state_bytes", write.state_bytes)?;
        earlier.writes.push(write);
        Ok(())
    }
}

impl EntryWrite {
    fn new(account: AccountId, key: String, value: Option<&[u8]>, state_bytes: u32) -> Self {
        Self {
            account,
            entry_bytes: value.map_or(0, |value| measure_entry(&key, value)),
            key,
            state_bytes: state_bytes as usize,
        }
    }
}
