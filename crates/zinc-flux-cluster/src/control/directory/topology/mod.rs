//! Changes the regions and borders of a running world.
//!
//! Invariant: a change is a series of phases, and the directory commits the end of one before it
//! starts the next. Every request of a phase is idempotent, so a new leader only repeats that phase.

mod coordinator;
mod cut_membership;
mod legacy;
mod pending_additions;
mod phases;
mod removal_check;
mod removed_feeds;
mod round;
mod staging;
mod state;

pub(super) use coordinator::TopologyCoordinator;
pub(super) use phases::ChangeKey;
pub(super) use removal_check::{CheckResult, RemovalChecks};
pub(super) use removed_feeds::RemovedFeeds;
pub(super) use round::RoundInput;
pub(super) use staging::{is_usable, validate_contents};
pub(super) use state::{TopologyCommand, TopologyState, skip_discarded_versions};
