//! Builds and executes commands.
//!
//! Invariant: every command of a call is converted before the first one is executed.

use std::ffi::c_char;
use std::mem::MaybeUninit;

use zinc_flux::{
    AccountId, Command, CommandKey, Location, OfferId, Operation, QuantityId, RegionId,
    RegionRequest, RegionResponse,
};

use crate::arguments::{borrow_array, borrow_text, require_pointer};
use crate::node::{ZfNode, call_node};
use crate::reply::ZfReply;
use crate::status::{CallResult, Failure, ZfStatus, run_call};
use crate::tick::{ZfTick, get_node_marker, write_tick};
use crate::trade::{
    ZfAcceptance, ZfTrade, borrow_value, convert_acceptance, convert_assets, convert_terms,
};

/// The region itself, as the owner of application state.
pub const ZF_LOCATION_REGION: u32 = 0;
/// The cell with index `id`.
pub const ZF_LOCATION_CELL: u32 = 1;
/// The account `id`. A credit creates it.
pub const ZF_LOCATION_ACCOUNT: u32 = 2;

/// Moves `amount` of `quantity` from `location` to `destination`.
pub const ZF_OPERATION_MOVE: u32 = 1;
/// Creates `amount` of `quantity` at `location`, logged under `reason`.
pub const ZF_OPERATION_SOURCE: u32 = 2;
/// Destroys `amount` of `quantity` at `location`, logged under `reason`.
pub const ZF_OPERATION_SINK: u32 = 3;
/// Sends the account `location`, with its application state, to `to_region`.
pub const ZF_OPERATION_CARRY: u32 = 4;
/// Refuses the command unless the region holds the account `location`.
pub const ZF_OPERATION_REQUIRE_ACCOUNT: u32 = 5;
/// Reads the entry `key` of the account or region `location`.
pub const ZF_OPERATION_GET: u32 = 6;
/// Writes `value` to the entry `key` of the account or region `location`.
pub const ZF_OPERATION_PUT: u32 = 7;
/// Removes the entry `key` of the account or region `location`.
pub const ZF_OPERATION_DELETE: u32 = 8;
/// Deletes the account `location`, which must have no balance and no unsettled offer.
pub const ZF_OPERATION_CLOSE_ACCOUNT: u32 = 9;
/// Sends the trade's `give` from the account `location` to the account `destination`, wherever that is.
pub const ZF_OPERATION_TRANSFER: u32 = 10;
/// Offers the trade from the account `location` to the account `destination`.
pub const ZF_OPERATION_OFFER: u32 = 11;
/// Accepts, for the account `location`, an offer of the account `destination`. `value` is a `ZfAcceptance`.
pub const ZF_OPERATION_ACCEPT_OFFER: u32 = 12;
/// Requests the refund of the trade's `offer` of the account `location`.
pub const ZF_OPERATION_CANCEL_OFFER: u32 = 13;
/// Gives the command the memo `reason`, which the feed and the history keep. It must be the last operation.
pub const ZF_OPERATION_MEMO: u32 = 14;

/// A cell, an account, or the region that executes the command.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct ZfLocation {
    /// A `ZF_LOCATION_` constant.
    pub kind: u32,
    /// The cell index or account ID.
    pub id: u64,
}

/// One step of a command. Zero it, then set the fields that its `ZF_OPERATION_` constant names.
#[repr(C)]
#[allow(missing_docs, reason = "the constants document the fields")]
pub struct ZfOperation {
    /// A `ZF_OPERATION_` constant.
    pub kind: u32,
    pub quantity: u16,
    pub amount: u64,
    pub location: ZfLocation,
    pub destination: ZfLocation,
    pub to_region: u32,
    pub reason: *const c_char,
    pub key: *const c_char,
    pub value: *const u8,
    pub value_length: usize,
    /// Whether a get, put or delete requires the entry to have `expected_version`; 0 means absent.
    pub has_expected_version: bool,
    pub expected_version: u64,
}

/// The idempotency key of a command. A retry must reuse it, at the same region.
#[repr(C)]
pub struct ZfCommandKey {
    /// A UUIDv7 in network byte order.
    pub bytes: [u8; 16],
}

/// A list of operations that takes effect whole or not at all, and at most once per key.
#[repr(C)]
pub struct ZfCommand {
    /// The idempotency key.
    pub key: ZfCommandKey,
    /// Who issued the command, for the feed.
    pub caller: *const c_char,
    /// The steps, executed in order.
    pub operations: *const ZfOperation,
    /// The number of `operations`.
    pub operation_count: usize,
}

impl ZfLocation {
    fn describe_mismatch(self, parameter: &str, expected: &str) -> Failure {
        let Self { kind, id } = self;
        Failure::from_invalid(format!(
            "{parameter} has kind {kind} and id {id}; expected {expected}"
        ))
    }

    fn to_holder(self, parameter: &str) -> CallResult<Location> {
        match (self.kind, u32::try_from(self.id)) {
            (ZF_LOCATION_CELL, Ok(cell)) => Ok(Location::Cell(cell)),
            (ZF_LOCATION_ACCOUNT, _) => Ok(Location::Account(AccountId(self.id))),
            _ => Err(self.describe_mismatch(parameter, "a cell or an account")),
        }
    }

    fn to_account(self) -> CallResult<AccountId> {
        self.to_named_account("location")
    }

    fn to_named_account(self, parameter: &str) -> CallResult<AccountId> {
        match self.kind {
            ZF_LOCATION_ACCOUNT => Ok(AccountId(self.id)),
            _ => Err(self.describe_mismatch(parameter, "an account")),
        }
    }

    fn to_state_owner(self) -> CallResult<Option<AccountId>> {
        (self.kind != ZF_LOCATION_REGION)
            .then(|| self.to_account())
            .transpose()
    }
}

unsafe fn convert_operation(operation: &ZfOperation) -> CallResult<Operation> {
    let ZfOperation {
        amount,
        location,
        value,
        value_length,
        ..
    } = *operation;
    let quantity = QuantityId(operation.quantity);
    let expected_version = (operation.has_expected_version).then_some(operation.expected_version);
    // SAFETY: the crate's pointer contract.
    let copy_text = |parameter, text| unsafe { borrow_text(parameter, text) }.map(str::to_owned);
    // SAFETY: the crate's pointer contract.
    let copy_value = || unsafe { borrow_array("value", value, value_length) }.map(<[u8]>::to_vec);
    // SAFETY: the crate's pointer contract.
    let borrow_trade = || unsafe { borrow_value::<ZfTrade>("ZfTrade", value, value_length) };
    let get_counterparty = || operation.destination.to_named_account("destination");
    Ok(match operation.kind {
        ZF_OPERATION_MOVE => Operation::Move {
            from: location.to_holder("location")?,
            to: operation.destination.to_holder("destination")?,
            quantity,
            amount,
        },
        ZF_OPERATION_SOURCE => Operation::Source {
            to: location.to_holder("location")?,
            quantity,
            amount,
            reason: copy_text("reason", operation.reason)?,
        },
        ZF_OPERATION_SINK => Operation::Sink {
            from: location.to_holder("location")?,
            quantity,
            amount,
            reason: copy_text("reason", operation.reason)?,
        },
        ZF_OPERATION_CARRY => Operation::Carry {
            account: location.to_account()?,
            to_region: RegionId(operation.to_region),
        },
        ZF_OPERATION_REQUIRE_ACCOUNT => Operation::RequireAccount {
            account: location.to_account()?,
        },
        ZF_OPERATION_GET => Operation::Get {
            account: location.to_state_owner()?,
            key: copy_text("key", operation.key)?,
            expected_version,
        },
        ZF_OPERATION_PUT => Operation::Put {
            account: location.to_state_owner()?,
            key: copy_text("key", operation.key)?,
            value: copy_value()?.into(),
            expected_version,
        },
        ZF_OPERATION_DELETE => Operation::Delete {
            account: location.to_state_owner()?,
            key: copy_text("key", operation.key)?,
            expected_version,
        },
        ZF_OPERATION_CLOSE_ACCOUNT => Operation::CloseAccount {
            account: location.to_account()?,
        },
        ZF_OPERATION_TRANSFER => Operation::Transfer {
            account: location.to_account()?,
            to_account: get_counterparty()?,
            // SAFETY: the crate's pointer contract.
            assets: unsafe { convert_assets(&borrow_trade()?.give) }?,
        },
        ZF_OPERATION_OFFER => Operation::Offer {
            account: location.to_account()?,
            offer: OfferId(borrow_trade()?.offer),
            to_account: get_counterparty()?,
            // SAFETY: the crate's pointer contract.
            terms: unsafe { convert_terms(borrow_trade()?) }?.into(),
        },
        ZF_OPERATION_ACCEPT_OFFER => {
            // SAFETY: the crate's pointer contract.
            let acceptance: &ZfAcceptance =
                unsafe { borrow_value("ZfAcceptance", value, value_length) }?;
            Operation::AcceptOffer {
                account: location.to_account()?,
                from_account: get_counterparty()?,
                offer: OfferId(acceptance.offer),
                // SAFETY: the crate's pointer contract.
                terms: unsafe { convert_acceptance(acceptance) }?.into(),
            }
        }
        ZF_OPERATION_CANCEL_OFFER => Operation::CancelOffer {
            account: location.to_account()?,
            offer: OfferId(borrow_trade()?.offer),
        },
        ZF_OPERATION_MEMO => Operation::Memo(copy_text("reason", operation.reason)?),
        kind => {
            return Err(Failure::from_invalid(format!(
                "operation kind {kind} is unknown"
            )));
        }
    })
}

unsafe fn convert_commands(
    commands: *const ZfCommand,
    command_count: usize,
) -> CallResult<Vec<Command>> {
    // SAFETY: the crate's pointer contract.
    unsafe {
        let convert_command = |command: &ZfCommand| {
            let operations =
                borrow_array("operations", command.operations, command.operation_count)?;
            let operations = operations
                .iter()
                .map(|operation| convert_operation(operation));
            Ok(Command {
                key: CommandKey::from_bytes(command.key.bytes)
                    .map_err(|error| Failure::from_invalid(format!("key {error}")))?,
                caller: borrow_text("caller", command.caller)?.to_owned(),
                operations: operations.collect::<CallResult<_>>()?,
            })
        };
        let commands = borrow_array("commands", commands, command_count)?;
        commands.iter().map(convert_command).collect()
    }
}

/// Generates an idempotency key, dated by the node's clock.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_generate_command_key(
    node: Option<&ZfNode>,
    key: Option<&mut MaybeUninit<ZfCommandKey>>,
) -> ZfStatus {
    call_node(node, |node| {
        let bytes = node.generate_command_key().0.to_be_bytes();
        require_pointer("key", key)?.write(ZfCommandKey { bytes });
        Ok(())
    })
}

/// Sends up to 1,024 `commands` to the leader of `region`, on any node, and does not block. The
/// `reply` arrives after their commit; read it with `zf_reply_get_command_result`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_submit_commands(
    node: Option<&ZfNode>,
    region: u32,
    commands: *const ZfCommand,
    command_count: usize,
    reply: Option<&mut MaybeUninit<Box<ZfReply>>>,
) -> ZfStatus {
    run_call(|| {
        let node = require_pointer("node", node)?;
        // SAFETY: the crate's pointer contract.
        let commands = unsafe { convert_commands(commands, command_count) }?;
        let request = RegionRequest::ExecuteCommands(commands);
        require_pointer("reply", reply)?.write(ZfReply::submit_request(node, region, request));
        Ok(())
    })
}

/// Executes `commands` as part of the tick. The `reply` is complete at once, but must not be
/// revealed to a player until the tick has committed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_tick_execute_commands(
    tick: Option<&mut ZfTick>,
    commands: *const ZfCommand,
    command_count: usize,
    reply: Option<&mut MaybeUninit<Box<ZfReply>>>,
) -> ZfStatus {
    let node_marker = get_node_marker(tick.as_deref());
    write_tick(tick, |tick, node| {
        let reply = require_pointer("reply", reply)?;
        // SAFETY: the crate's pointer contract.
        let commands = unsafe { convert_commands(commands, command_count) }?;
        let unix_time_ms = node.get_time().unix.as_millis() as u64;
        let results = (commands.iter()).map(|command| tick.execute_command(command, unix_time_ms));
        let response = RegionResponse::Commands(results.collect());
        reply.write(ZfReply::from_response(node_marker, response));
        Ok(())
    })
}
