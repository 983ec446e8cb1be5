//! The C ABI of the Zinc Flux host API. `include/zinc_flux.h` is generated from this crate.
//!
//! Invariant: no function unwinds into the host, calls into it, or retains one of its pointers.
//!
//! # Safety
//!
//! Every function has the same contract. A pointer is NULL or valid for the stated number of
//! elements during the call, a string is NUL-terminated, and a handle is live and used as its type
//! documents.

#![allow(
    clippy::missing_safety_doc,
    reason = "the crate documentation states the contract once"
)]

pub mod account;
mod arguments;
pub mod audit;
pub mod command;
pub mod event;
pub mod node;
pub mod offer;
pub mod quantizer;
pub mod reply;
pub mod status;
pub mod tick;
pub mod tick_reads;
pub mod tick_writes;
pub mod trade;
pub mod waking;
pub mod world;

/// The ABI version of this header. It increases with every incompatible change.
pub const ZF_ABI_VERSION: u32 = 1;

/// Returns the `ZF_ABI_VERSION` of the loaded library.
#[unsafe(no_mangle)]
pub extern "C" fn zf_get_abi_version() -> u32 {
    ZF_ABI_VERSION
}
