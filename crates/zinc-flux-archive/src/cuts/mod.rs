//! Incremental cuts.
//!
//! A cut is a list of content-addressed chunks, which are stored in packs.
//!
//! Invariant: a cut refers only to its own packs and to those of the cut before it. The cuts that need
//! a pack are therefore consecutive, and no new cut can refer to a pack that retention has released.

mod download;
mod index;
mod pin;
mod retention;
mod upload;

pub use download::{CutLayout, StoredCut};
pub use index::{CutIndex, Extent, Pack, RegionIndex};
pub use pin::run_pinned;
pub use retention::{Retention, delete_expired_cuts};
pub use upload::{Chunk, CutDescription, CutUpload};

fn get_cut_directory(number: u64) -> String {
    format!("cuts/{number:010}")
}
