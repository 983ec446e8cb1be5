//! The `cells` of change stream lines, as JSON.
//!
//! Invariant: readers that need the same large text at the same time share it, and it is built on no
//! thread that serves connections.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, sleep};
use zinc_flux_api::Amount;
use zinc_flux_cluster::CellMirror;

use super::problem::{ApiError, ApiResult};
use super::registry::Registry;
use super::session::Session;

/// The text of this many cells is cheaper to build than to share.
const MAX_UNSHARED_CELL_COUNT: usize = 4096;
/// This bounds the threads and the memory of texts that no quota counts yet.
const MAX_CONCURRENT_TEXT_COUNT: usize = 2;
/// A text waits this long for the token's other readers to receive theirs.
const BUFFER_TIMEOUT: Duration = Duration::from_secs(2);
const BUFFER_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The caller, the mirror's ID, and the versions between which the cells have changed.
type TextKey = (String, u64, Option<u64>, u64);

struct SharedText(Arc<OnceCell<ApiResult<Bytes>>>);

impl AsRef<[u8]> for SharedText {
    fn as_ref(&self) -> &[u8] {
        (self.0.get().and_then(|text| text.as_deref().ok())).unwrap_or_default()
    }
}

pub(super) struct ChangedCellTexts {
    texts: Mutex<HashMap<TextKey, Weak<OnceCell<ApiResult<Bytes>>>>>,
    permits: Arc<Semaphore>,
}

impl Default for ChangedCellTexts {
    fn default() -> Self {
        Self {
            texts: Mutex::default(),
            permits: Arc::new(Semaphore::new(MAX_CONCURRENT_TEXT_COUNT)),
        }
    }
}

impl ChangedCellTexts {
    /// Returns the cells of `mirror` that have changed after `base_version`. The session's view must
    /// have their quantities.
    pub async fn encode_cells(
        &self,
        session: &Session,
        (mirror_id, mirror): (u64, Arc<CellMirror>),
        base_version: Option<u64>,
    ) -> ApiResult<Bytes> {
        if mirror.estimate_change_count(base_version) <= MAX_UNSHARED_CELL_COUNT {
            let text = build_text(session.get_registry(), &mirror, base_version)?;
            return session.get_response_share().track_buffer(text);
        }
        let key = (
            session.caller.clone(),
            mirror_id,
            base_version,
            mirror.get_version(),
        );
        let text = {
            let mut texts = self.texts.lock().unwrap_or_else(PoisonError::into_inner);
            texts.retain(|_, text| text.strong_count() > 0);
            texts.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
                let text = Arc::default();
                texts.insert(key, Arc::downgrade(&text));
                text
            })
        };
        let result = text.get_or_init(|| self.build_large_text(session, mirror, base_version));
        result.await.clone()?;
        Ok(Bytes::from_owner(SharedText(text)))
    }

    async fn build_large_text(
        &self,
        session: &Session,
        mirror: Arc<CellMirror>,
        base_version: Option<u64>,
    ) -> ApiResult<Bytes> {
        let permit =
            (self.permits.clone().acquire_owned().await).map_err(ApiError::from_internal)?;
        let view = session.view.clone();
        let task = tokio::task::spawn_blocking(move || {
            (
                build_text(Registry(view.get_quantities()), &mirror, base_version),
                permit,
            )
        });
        let (text, _permit) = task.await.map_err(ApiError::from_internal)?;
        let (text, deadline) = (text?, Instant::now() + BUFFER_TIMEOUT);
        loop {
            match session.get_response_share().track_buffer(text.clone()) {
                Err(_) if Instant::now() < deadline => sleep(BUFFER_POLL_INTERVAL).await,
                result => return result,
            }
        }
    }
}

fn build_text(
    registry: Registry,
    mirror: &CellMirror,
    base_version: Option<u64>,
) -> ApiResult<Bytes> {
    let columns = mirror
        .list_changed_cells(base_version)
        .into_iter()
        .map(|(quantity, cells)| {
            let cells = cells.into_iter().map(|(cell, value)| (cell, Amount(value)));
            (quantity, Vec::from_iter(cells))
        });
    let text = serde_json::to_vec(&registry.key_by_name(columns)?);
    Ok(text.map_err(ApiError::from_internal)?.into())
}
