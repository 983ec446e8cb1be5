//! The replies to commands and reads.
//!
//! Invariant: a reply is written once, so views of it stay valid until it is freed.

use std::mem::MaybeUninit;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use zinc_flux::{
    Account, AccountId, AccountLookup, ClaimStatus, CommandOutcome, CommandReply, OperationOutput,
    Refusal, RegionId, RegionRequest, RegionResponse, Request, RequestError, RequestResult,
    Response,
};

use crate::account::{ZfStateView, copy_balances};
use crate::arguments::{borrow_array, require_pointer};
use crate::node::ZfNode;
use crate::status::{CallResult, Failure, ZfStatus, run_call};

/// A reply that may not have arrived yet. One thread at a time may use it. Its getters return
/// `ZF_STATUS_PENDING` until `zf_reply_wait` has returned another status, and
/// `ZF_STATUS_UNAVAILABLE` once its node has shut down.
pub struct ZfReply {
    state: ReplyState,
    node_marker: Weak<()>,
}

enum ReplyState {
    Pending(mpsc::Receiver<RequestResult>),
    Complete(Box<RequestResult>),
}

/// What became of an executed command. Any value but the first is a refusal without effect.
#[repr(u32)]
#[allow(missing_docs, reason = "the names are those of `Refusal`")]
pub enum ZfOutcome {
    Applied = 0,
    InsufficientBalance = 1,
    BalanceOverflow = 2,
    UnknownCell = 3,
    UnknownQuantity = 4,
    AccountNotFound = 5,
    AccountMoved = 6,
    NotNeighbor = 7,
    ParcelEscrowFull = 8,
    LinkHalted = 9,
    VersionMismatch = 10,
    LimitExceeded = 11,
    UnknownRegion = 12,
    RecipientNotFound = 13,
    EntryNotFound = 14,
    EntryExists = 15,
    OfferNotFound = 16,
    OfferExists = 17,
    AccountNotEmpty = 18,
    BorderClosed = 19,
    OfferTermsMismatch = 20,
}

/// The stored result of a command. A retry returns it again.
#[repr(C)]
pub struct ZfCommandResult {
    /// Whether the command was applied, or why not.
    pub outcome: ZfOutcome,
    /// For `ZF_OUTCOME_ACCOUNT_MOVED`, the region of the account, or the destination of its parcel.
    pub to_region: u32,
    /// The region's tick number at the first execution.
    pub tick: u64,
    /// For a refusal, the index of the refused operation.
    pub operation_index: u16,
    /// Whether the key was already known, so that nothing was executed.
    pub is_duplicate: bool,
}

/// What a region knows about an account.
#[repr(u32)]
pub enum ZfPresence {
    /// The account does not exist.
    Unknown = 0,
    /// The region holds the account.
    Present = 1,
    /// The account is in a parcel that `to_region` has not acknowledged; it may have arrived.
    InTransit = 2,
    /// The account is in `to_region`, or on its way there from another region.
    Moved = 3,
}

/// The result of `zf_node_read_account`.
#[repr(C)]
#[allow(missing_docs, reason = "`ZfPresence` documents the fields")]
pub struct ZfAccountLookup {
    pub presence: ZfPresence,
    pub to_region: u32,
}

/// Whether a region may create an account.
#[repr(C)]
pub struct ZfClaim {
    /// If false, the account exists.
    pub is_claimed: bool,
    /// For an existing account, its region or the destination of its parcel.
    pub region: u32,
}

impl From<&Refusal> for ZfOutcome {
    fn from(refusal: &Refusal) -> Self {
        match refusal {
            Refusal::InsufficientBalance { .. } => Self::InsufficientBalance,
            Refusal::BalanceOverflow { .. } => Self::BalanceOverflow,
            Refusal::UnknownCell { .. } => Self::UnknownCell,
            Refusal::UnknownQuantity { .. } => Self::UnknownQuantity,
            Refusal::AccountNotFound { .. } => Self::AccountNotFound,
            Refusal::AccountMoved { .. } => Self::AccountMoved,
            Refusal::NotNeighbor { .. } => Self::NotNeighbor,
            Refusal::ParcelEscrowFull { .. } => Self::ParcelEscrowFull,
            Refusal::BorderClosed { .. } => Self::BorderClosed,
            Refusal::LinkHalted { .. } => Self::LinkHalted,
            Refusal::VersionMismatch { .. } => Self::VersionMismatch,
            Refusal::LimitExceeded { .. } => Self::LimitExceeded,
            Refusal::UnknownRegion { .. } => Self::UnknownRegion,
            Refusal::RecipientNotFound { .. } => Self::RecipientNotFound,
            Refusal::EntryNotFound { .. } => Self::EntryNotFound,
            Refusal::EntryExists { .. } => Self::EntryExists,
            Refusal::OfferNotFound { .. } => Self::OfferNotFound,
            Refusal::OfferExists { .. } => Self::OfferExists,
            Refusal::OfferTermsMismatch { .. } | Refusal::OfferTermsMissing => {
                Self::OfferTermsMismatch
            }
            Refusal::AccountNotEmpty { .. } => Self::AccountNotEmpty,
        }
    }
}

impl From<&CommandReply> for ZfCommandResult {
    fn from(reply: &CommandReply) -> Self {
        let mut result = Self {
            outcome: ZfOutcome::Applied,
            to_region: 0,
            tick: reply.tick,
            operation_index: 0,
            is_duplicate: reply.is_duplicate,
        };
        if let CommandOutcome::Refused {
            operation_index,
            refusal,
        } = &reply.outcome
        {
            (result.outcome, result.operation_index) = (refusal.into(), *operation_index);
            if let Refusal::AccountMoved { to_region, .. } = refusal {
                result.to_region = to_region.0;
            }
        }
        result
    }
}

impl ZfReply {
    pub(crate) fn submit_request(node: &ZfNode, region: u32, request: RegionRequest) -> Box<Self> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let request = Request::Region(RegionId(region), request);
        (node.node).submit_request(request, move |result| drop(sender.send(result)));
        Box::new(Self {
            state: ReplyState::Pending(receiver),
            node_marker: Arc::downgrade(&node.lifetime_marker),
        })
    }

    pub(crate) fn from_response(node_marker: Weak<()>, response: RegionResponse) -> Box<Self> {
        let result = Box::new(Ok(Response::Region(response)));
        Box::new(Self {
            state: ReplyState::Complete(result),
            node_marker,
        })
    }

    fn get_response(&self) -> CallResult<&Response> {
        if self.node_marker.strong_count() == 0 {
            let message = "the node of this reply has shut down";
            return Err(Failure::new(ZfStatus::Unavailable, message));
        }
        match &self.state {
            ReplyState::Pending(_) => Err(Failure::new(ZfStatus::Pending, "reply is pending")),
            ReplyState::Complete(result) => Ok((**result).as_ref().map_err(Clone::clone)?),
        }
    }

    pub(crate) fn get_lookup(&self) -> CallResult<&AccountLookup> {
        match self.get_response()? {
            Response::Region(RegionResponse::Account(lookup)) => Ok(lookup),
            _ => Err(Failure::from_invalid(
                "reply does not answer an account read",
            )),
        }
    }

    fn get_command_reply(&self, command_index: usize) -> CallResult<&CommandReply> {
        let Response::Region(RegionResponse::Commands(results)) = self.get_response()? else {
            return Err(Failure::from_invalid("reply does not answer commands"));
        };
        let result = results.get(command_index).ok_or_else(|| {
            let command_count = results.len();
            Failure::from_invalid(format!(
                "command_index {command_index} is not below command_count {command_count}"
            ))
        })?;
        Ok(result.as_ref().map_err(Clone::clone)?)
    }
}

/// Begins a linearizable read of `account` at the leader of `region`, and does not block. Read the
/// `reply` with `zf_reply_get_account`.
#[unsafe(no_mangle)]
pub extern "C" fn zf_node_read_account(
    node: Option<&ZfNode>,
    region: u32,
    account: u64,
    reply: Option<&mut MaybeUninit<Box<ZfReply>>>,
) -> ZfStatus {
    run_call(|| {
        let node = require_pointer("node", node)?;
        let request = RegionRequest::ReadAccount(AccountId(account));
        require_pointer("reply", reply)?.write(ZfReply::submit_request(node, region, request));
        Ok(())
    })
}

/// Reserves up to 1,024 `accounts` for the leader of `region`, so that `zf_tick_execute_commands`
/// can create them, and does not block. Read the `reply` with `zf_reply_get_claim`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_node_claim_accounts(
    node: Option<&ZfNode>,
    region: u32,
    accounts: *const u64,
    account_count: usize,
    reply: Option<&mut MaybeUninit<Box<ZfReply>>>,
) -> ZfStatus {
    run_call(|| {
        let node = require_pointer("node", node)?;
        // SAFETY: the crate's pointer contract.
        let accounts = unsafe { borrow_array("accounts", accounts, account_count) }?;
        let request =
            RegionRequest::ClaimAccounts(accounts.iter().copied().map(AccountId).collect());
        require_pointer("reply", reply)?.write(ZfReply::submit_request(node, region, request));
        Ok(())
    })
}

/// Reads the result for the ID at `account_index` of `zf_node_claim_accounts`. It returns
/// `ZF_STATUS_UNAVAILABLE` if the account registry did not answer.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_get_claim(
    reply: Option<&ZfReply>,
    account_index: usize,
    claim: Option<&mut MaybeUninit<ZfClaim>>,
) -> ZfStatus {
    run_call(|| {
        let response = require_pointer("reply", reply)?.get_response()?;
        let Response::Region(RegionResponse::Claims(statuses)) = response else {
            return Err(Failure::from_invalid("reply does not answer claims"));
        };
        let (is_claimed, region) = match statuses.get(account_index) {
            Some(ClaimStatus::Claimed) => (true, 0),
            Some(ClaimStatus::Exists { region }) => (false, region.0),
            Some(ClaimStatus::Unresolved) => {
                return Err(Failure::new(
                    ZfStatus::Unavailable,
                    "the account registry did not answer",
                ));
            }
            None => {
                let account_count = statuses.len();
                return Err(Failure::from_invalid(format!(
                    "account_index {account_index} is not below account_count {account_count}"
                )));
            }
        };
        require_pointer("claim", claim)?.write(ZfClaim { is_claimed, region });
        Ok(())
    })
}

/// Blocks until the reply arrives or `timeout_ms` passes; 0 polls. It returns `ZF_STATUS_PENDING`
/// or the status of the request. A region serves no command while its tick is open.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_wait(reply: Option<&mut ZfReply>, timeout_ms: u32) -> ZfStatus {
    run_call(|| {
        let reply = require_pointer("reply", reply)?;
        if let ReplyState::Pending(receiver) = &reply.state
            && let Ok(result) = receiver.recv_timeout(Duration::from_millis(timeout_ms.into()))
        {
            reply.state = ReplyState::Complete(Box::new(result));
        }
        reply.get_response().map(drop)
    })
}

/// Reads how long to wait before the commands of `reply` are submitted again. It is positive only if
/// their region is overloaded and has not admitted them. This attempt then had no effect, although
/// `zf_reply_wait` returned `ZF_STATUS_UNAVAILABLE`.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_get_retry_delay_ms(
    reply: Option<&ZfReply>,
    delay_ms: Option<&mut MaybeUninit<u32>>,
) -> ZfStatus {
    run_call(|| {
        let reply = require_pointer("reply", reply)?;
        let delay = match &reply.state {
            ReplyState::Complete(result) => match **result {
                Err(RequestError::NotAdmitted { retry_after, .. }) => retry_after,
                _ => Duration::ZERO,
            },
            ReplyState::Pending(_) => return reply.get_response().map(drop),
        };
        require_pointer("delay_ms", delay_ms)?.write(delay.as_millis() as u32);
        Ok(())
    })
}

/// Reads the result of the command at `command_index`. The status is `ZF_STATUS_OK` for a refusal
/// too. After `ZF_STATUS_UNAVAILABLE` or `ZF_STATUS_KEY_EXPIRED` the command may have taken effect,
/// so a new key could apply it twice.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_get_command_result(
    reply: Option<&ZfReply>,
    command_index: usize,
    result: Option<&mut MaybeUninit<ZfCommandResult>>,
) -> ZfStatus {
    run_call(|| {
        let reply = require_pointer("reply", reply)?.get_command_reply(command_index)?;
        require_pointer("result", result)?.write(reply.into());
        Ok(())
    })
}

fn get_outputs(reply: Option<&ZfReply>, command_index: usize) -> CallResult<&[OperationOutput]> {
    let reply = require_pointer("reply", reply)?.get_command_reply(command_index)?;
    match &reply.outcome {
        CommandOutcome::Applied { outputs } => Ok(outputs),
        CommandOutcome::Refused { refusal, .. } => Err(Failure::new(ZfStatus::Refused, refusal)),
    }
}

/// Returns `ZF_STATUS_OK` if the command at `command_index` was applied. A refusal is
/// `ZF_STATUS_REFUSED`, and `zf_get_error_message` then explains it.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_check_applied(
    reply: Option<&ZfReply>,
    command_index: usize,
) -> ZfStatus {
    run_call(|| get_outputs(reply, command_index).map(drop))
}

/// Borrows the entry that a get read, or the version that a put wrote, until `reply` is freed.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_get_output(
    reply: Option<&ZfReply>,
    command_index: usize,
    operation_index: u16,
    view: Option<&mut MaybeUninit<ZfStateView>>,
) -> ZfStatus {
    let convert_output = |output: &OperationOutput| match *output {
        OperationOutput::Read {
            operation_index,
            ref entry,
        } => (operation_index, entry.as_ref().into()),
        OperationOutput::Written {
            operation_index,
            version,
        } => (
            operation_index,
            ZfStateView {
                version,
                ..ZfStateView::default()
            },
        ),
    };
    run_call(|| {
        let mut outputs = get_outputs(reply, command_index)?
            .iter()
            .map(convert_output);
        let Some((_, output)) = outputs.find(|(index, _)| *index == operation_index) else {
            let message = format!("operation_index {operation_index} is not a get or a put");
            return Err(Failure::from_invalid(message));
        };
        require_pointer("view", view)?.write(output);
        Ok(())
    })
}

/// Reads the reply to `zf_node_read_account`, with the balances of the first `quantity_count`
/// quantities. They are 0 unless the account is present or in transit.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn zf_reply_get_account(
    reply: Option<&ZfReply>,
    balances: *mut MaybeUninit<u64>,
    quantity_count: usize,
    lookup: Option<&mut MaybeUninit<ZfAccountLookup>>,
) -> ZfStatus {
    run_call(|| {
        let result = require_pointer("reply", reply)?.get_lookup()?;
        let (presence, to_region, account) = match result {
            AccountLookup::Unknown => (ZfPresence::Unknown, 0, &Account::default()),
            AccountLookup::Present(account) => (ZfPresence::Present, 0, account),
            AccountLookup::InTransit { to_region, account } => {
                (ZfPresence::InTransit, to_region.0, account)
            }
            AccountLookup::Moved { to_region } => {
                (ZfPresence::Moved, to_region.0, &Account::default())
            }
        };
        require_pointer("lookup", lookup)?.write(ZfAccountLookup {
            presence,
            to_region,
        });
        // SAFETY: the crate's pointer contract.
        unsafe { copy_balances(&account.balances, balances, quantity_count) }
    })
}

/// Frees `reply`. A pending command may still take effect. NULL is ignored.
#[unsafe(no_mangle)]
pub extern "C" fn zf_reply_free(reply: Option<Box<ZfReply>>) {
    drop(reply);
}
