//! The bound on open connections.
//!
//! Invariant: connections without a valid token cannot keep a client out. At the limit, the oldest
//! of them is closed in favor of the new connection.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

use super::session::Session;
use super::stream::StreamEncoding;

pub(super) struct ConnectionTable {
    permits: Arc<Semaphore>,
    next_id: AtomicU64,
    /// The tasks of the connections that have not presented a valid token, by ID.
    unauthenticated: Mutex<BTreeMap<u64, JoinHandle<()>>>,
}

/// Identifies the connection of a request.
#[derive(Clone)]
pub(super) struct Connection {
    table: Arc<ConnectionTable>,
    id: u64,
    /// The caller whose request has turned the connection into a stream.
    upgrade: Arc<OnceLock<(Session, StreamKind)>>,
}

#[derive(Clone, Copy)]
pub(super) enum StreamKind {
    Commands(StreamEncoding),
    Reads,
}

impl Connection {
    pub fn request_upgrade(&self, session: Session, encoding: StreamEncoding) {
        self.upgrade
            .get_or_init(|| (session, StreamKind::Commands(encoding)));
    }

    pub fn request_read_stream(&self, session: Session) {
        self.upgrade.get_or_init(|| (session, StreamKind::Reads));
    }

    pub fn get_upgrade(&self) -> Option<(Session, StreamKind)> {
        self.upgrade.get().cloned()
    }

    pub fn exempt_from_eviction(&self) {
        self.table.lock_unauthenticated().remove(&self.id);
    }
}

impl ConnectionTable {
    pub fn new(max_connection_count: NonZeroU32) -> Arc<Self> {
        Arc::new(Self {
            permits: Arc::new(Semaphore::new(max_connection_count.get() as usize)),
            next_id: AtomicU64::new(0),
            unauthenticated: Mutex::default(),
        })
    }

    fn lock_unauthenticated(&self) -> MutexGuard<'_, BTreeMap<u64, JoinHandle<()>>> {
        self.unauthenticated
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    pub fn is_full(&self) -> bool {
        self.permits.available_permits() == 0
    }

    /// Closes the oldest unauthenticated connection, and returns whether there was one.
    pub async fn evict_connection(&self) -> bool {
        let Some((_, task)) = self.lock_unauthenticated().pop_first() else {
            return false;
        };
        task.abort();
        // The task holds its permit until the cancellation completes.
        let _ = task.await;
        true
    }

    /// Runs `serve_connection` as a task, or drops it if the table is full.
    pub fn spawn_connection<F>(self: &Arc<Self>, serve_connection: impl FnOnce(Connection) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let Ok(permit) = self.permits.clone().try_acquire_owned() else {
            return;
        };
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let connection = Connection {
            table: self.clone(),
            id,
            upgrade: Arc::default(),
        };
        let future = serve_connection(connection.clone());
        let mut unauthenticated = self.lock_unauthenticated();
        let task = tokio::spawn(async move {
            future.await;
            connection.exempt_from_eviction();
            drop(permit);
        });
        unauthenticated.insert(id, task);
    }
}
