//! Chooses the cuts that expire, and deletes them.
//!
//! Invariant: the latest cut never expires, and an object is deleted only after a commit has removed
//! every cut that needs it.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};

use super::pin::has_pin;
use super::upload::accept_damage;
use super::{CutIndex, get_cut_directory};
use crate::{CutRecord, Location, Manifest, Superseded, Writer};

const HOUR_MS: u64 = 3_600_000;
/// Bounds the time for which deletions delay the next cut.
const MAX_DELETED_CUT_COUNT: usize = 16;

/// How long cuts stay restorable.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// The age up to which the first cut of each hour stays.
    pub max_age: Duration,
    /// The age up to which every cut stays, within `max_age`.
    pub full_age: Duration,
}

impl Retention {
    /// Commits the expiry of old cuts without a new one, for which a full store has no room.
    pub async fn commit_expiry(&self, writer: &Writer) -> Result<(), Superseded> {
        let mut manifest = writer.get_manifest().clone();
        self.expire_cuts(&mut manifest);
        if manifest.cuts.len() == writer.get_manifest().cuts.len() {
            return Ok(());
        }
        writer.commit(|manifest| self.expire_cuts(manifest)).await
    }

    /// Ages count from the second latest cut if that is earlier, so that neither one wrong clock
    /// reading nor the first cut after an outage expires all the others. At most
    /// [`MAX_DELETED_CUT_COUNT`] expire per commit, which limits the damage of a lasting clock error.
    pub(super) fn expire_cuts(&self, manifest: &mut Manifest) {
        let [.., previous_cut, latest_cut] = &manifest.cuts[..] else {
            return;
        };
        let unix_time_ms = previous_cut.unix_time_ms.min(latest_cut.unix_time_ms);
        let latest_number = latest_cut.number;
        let mut previous_hour = None;
        let expired_cuts = manifest.cuts.extract_if(.., |cut| {
            let age = Duration::from_millis(unix_time_ms.saturating_sub(cut.unix_time_ms));
            let hour = Some((cut.world, cut.unix_time_ms / HOUR_MS));
            let is_first_of_hour = std::mem::replace(&mut previous_hour, hour) != hour;
            cut.number != latest_number
                && (age > self.max_age || (age > self.full_age && !is_first_of_hour))
        });
        (manifest.expired_cuts).extend(expired_cuts.take(MAX_DELETED_CUT_COUNT));
    }
}

/// Deletes the objects that only expired cuts need, unless a restore is running.
pub async fn delete_expired_cuts(writer: &Writer) -> Result<()> {
    let (cuts, mut expired_cuts) = {
        let manifest = writer.get_manifest();
        (manifest.cuts.clone(), manifest.expired_cuts.clone())
    };
    expired_cuts.truncate(MAX_DELETED_CUT_COUNT);
    let location = writer.get_location();
    if expired_cuts.is_empty() || has_pin(location).await? {
        return Ok(());
    }
    for cut in &expired_cuts {
        delete_cut(location, cut, &cuts).await?;
    }
    let remove_cuts =
        |manifest: &mut Manifest| (manifest.expired_cuts).retain(|cut| !expired_cuts.contains(cut));
    Ok(writer.commit(remove_cuts).await?)
}

async fn delete_cut(location: &Location, cut: &CutRecord, cuts: &[CutRecord]) -> Result<()> {
    let objects = location
        .list_objects(&get_cut_directory(cut.number))
        .await?;
    let mut paths = BTreeSet::from_iter(objects.iter().map(|object| object.location.to_string()));
    // The index is deleted last, so an interrupted deletion can be repeated.
    if paths.remove(&cut.path) {
        paths.extend(load_pack_paths(location, cut).await?.into_iter().flatten());
    }
    // A retained cut needs one of these packs only if the nearest one on its side does.
    let (earlier_cuts, later_cuts) =
        cuts.split_at(cuts.partition_point(|other| other.number < cut.number));
    let find_needed_paths = async |neighbors: Vec<&CutRecord>| {
        for neighbor in neighbors {
            if let Some(paths) = load_pack_paths(location, neighbor).await? {
                return Ok(Some(paths));
            }
        }
        anyhow::Ok(None)
    };
    let earlier_paths = find_needed_paths(earlier_cuts.iter().rev().collect()).await?;
    // For a writer that was superseded long ago, all cuts that it knows may be gone.
    let later_paths = (find_needed_paths(later_cuts.iter().collect()).await?)
        .with_context(|| format!("no cut after cut {} is readable", cut.number))?;
    for path in earlier_paths.iter().flatten().chain(&later_paths) {
        paths.remove(path);
    }
    location.delete_objects(Vec::from_iter(paths)).await?;
    location.delete_objects(vec![cut.path.clone()]).await
}

async fn load_pack_paths(location: &Location, cut: &CutRecord) -> Result<Option<Vec<String>>> {
    let index = accept_damage(CutIndex::load(location, cut).await)?;
    Ok(index.map(|index| index.packs.into_iter().map(|pack| pack.path).collect()))
}
