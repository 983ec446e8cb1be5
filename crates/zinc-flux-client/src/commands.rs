//! Batches and retries commands.
//!
//! Invariant: every attempt of a command has the same key and region, and a failure is reported as
//! definite only if no earlier attempt can have taken effect. A batch holds the commands of one
//! region, so an unavailable region delays no other.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use reqwest::Method;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;
use zinc_flux_api::limits::{MAX_BATCH_COMMAND_COUNT, MAX_BODY_BYTES};
use zinc_flux_api::{BatchResponse, BatchResult, Command, CommandKey, CommandResult, Operation};

use crate::transport::{ApiRequest, Backoff, Transport, decode_json, encode_json};
use crate::{Client, ClientConfig, ClientError};

const BODY_PREFIX: &[u8] = br#"{"commands":["#;
const BODY_SUFFIX: &[u8] = b"]}";

type AttemptResult = Result<CommandResult, ClientError>;

/// Returns a new idempotency key, dated by the system clock.
pub fn generate_command_key() -> CommandKey {
    CommandKey(uuid::Uuid::now_v7().as_u128())
}

pub(crate) struct CommandQueues {
    by_region: Mutex<HashMap<u32, RegionQueue>>,
    capacity: Arc<Semaphore>,
    route_initialization: OnceCell<()>,
}

impl CommandQueues {
    pub fn new(config: &ClientConfig) -> Self {
        Self {
            by_region: Mutex::default(),
            capacity: Arc::new(Semaphore::new(config.max_pending_command_count as usize)),
            route_initialization: OnceCell::new(),
        }
    }
}

/// The unsent commands of one region. A flush is scheduled whenever `batches` is not empty.
#[derive(Default)]
struct RegionQueue {
    batches: Vec<Batch>,
    last_flush_time: Option<Instant>,
}

#[derive(Default)]
struct Batch {
    /// The JSON of a `BatchRequest`, without `BODY_SUFFIX`.
    body: Vec<u8>,
    waiters: Vec<(oneshot::Sender<AttemptResult>, OwnedSemaphorePermit)>,
}

impl RegionQueue {
    fn push_command(
        &mut self,
        json: &[u8],
        permit: OwnedSemaphorePermit,
    ) -> oneshot::Receiver<AttemptResult> {
        let has_capacity = |batch: &mut Batch| {
            batch.waiters.len() < MAX_BATCH_COMMAND_COUNT
                && batch.body.len() + json.len() + BODY_SUFFIX.len() < MAX_BODY_BYTES
        };
        let mut batch = self.batches.pop_if(has_capacity).unwrap_or_default();
        batch.body.extend_from_slice(if batch.waiters.is_empty() {
            BODY_PREFIX
        } else {
            b","
        });
        batch.body.extend_from_slice(json);
        let (sender, receiver) = oneshot::channel();
        batch.waiters.push((sender, permit));
        self.batches.push(batch);
        receiver
    }
}

impl Client {
    /// Executes `operations` atomically in `region`, under a new key.
    ///
    /// See [`Client::execute_command`] for the errors.
    pub async fn execute_operations(
        &self,
        region: u32,
        operations: Vec<Operation>,
    ) -> Result<CommandResult, ClientError> {
        self.execute_command(&Command {
            region,
            key: generate_command_key(),
            operations,
        })
        .await
    }

    /// Executes `command` at most once, and retries until its outcome is known or `retry_timeout`
    /// passes. Concurrent commands share requests and have no defined order.
    ///
    /// After any error except [`ClientError::OutcomeUnknown`], this call had no effect.
    pub async fn execute_command(&self, command: &Command) -> Result<CommandResult, ClientError> {
        let mut backoff = Backoff::new(self.transport.config.retry_timeout);
        let mut may_have_executed = false;
        loop {
            let error = match self.send_command_once(command).await {
                // Statuses 409 and 422 come from the region's key table, so they cover every attempt.
                Err(error) if !matches!(error.get_status(), Some(409 | 422)) => error,
                result => return result,
            };
            may_have_executed |= match &error {
                ClientError::Problem(problem) => matches!(problem.status, 410 | 500..),
                ClientError::Invalid(_) | ClientError::QueueFull => false,
                _ => true,
            };
            match backoff.wait_for_retry(error).await {
                Err(cause) if may_have_executed => {
                    return Err(ClientError::OutcomeUnknown {
                        key: command.key,
                        cause: cause.into(),
                    });
                }
                result => result?,
            }
        }
    }

    /// Makes one batched attempt at `command`, for callers with their own retry policy.
    pub async fn send_command_once(&self, command: &Command) -> Result<CommandResult, ClientError> {
        // The server would refuse the whole batch for one such key.
        if uuid::Uuid::from_u128(command.key.0).get_version_num() != 7 {
            return Err(ClientError::Invalid(format!(
                "key {} is not a UUIDv7",
                command.key
            )));
        }
        let queues = &self.command_queues;
        let permit = queues
            .capacity
            .clone()
            .try_acquire_owned()
            .map_err(|_| ClientError::QueueFull)?;
        // Without the table, routes are learned from responses.
        let initialize_routes = || Box::pin(async { drop(self.refresh_routes().await) });
        queues
            .route_initialization
            .get_or_init(initialize_routes)
            .await;
        let json = encode_json(command);
        let receiver = {
            let mut by_region = queues.by_region.lock();
            let queue = by_region.entry(command.region).or_default();
            if queue.batches.is_empty() {
                tokio::spawn(
                    self.clone()
                        .flush_region(command.region, queue.last_flush_time),
                );
            }
            queue.push_command(&json, permit)
        };
        let create_error =
            |_| ClientError::MalformedResponse("the batch has no result for the command".into());
        receiver.await.map_err(create_error)?
    }

    /// Loads the intended leader of every region. The first command does this by itself.
    pub async fn refresh_routes(&self) -> Result<(), ClientError> {
        if !self.transport.config.routes_to_leaders {
            return Ok(());
        }
        let request = ApiRequest::new(Method::GET, "/v1/routes")
            .with_timeout(self.transport.config.command_attempt_timeout);
        let table = decode_json(&self.transport.fetch_bytes_once(&request).await?)?;
        self.transport.routes.lock().apply_table(&table);
        Ok(())
    }

    async fn flush_region(self, region: u32, last_flush_time: Option<Instant>) {
        let due_time = last_flush_time.map(|time| time + self.transport.config.batch_interval);
        if let Some(due_time) = due_time.filter(|&time| time > Instant::now()) {
            tokio::time::sleep_until(due_time).await;
        }
        let empty_queue = RegionQueue {
            batches: Vec::new(),
            last_flush_time: Some(Instant::now()),
        };
        let queue = self
            .command_queues
            .by_region
            .lock()
            .insert(region, empty_queue);
        for batch in queue.unwrap_or_default().batches {
            tokio::spawn(complete_batch(self.transport.clone(), region, batch));
        }
    }
}

async fn complete_batch(transport: Arc<Transport>, region: u32, batch: Batch) {
    let results = send_batch(&transport, region, batch.body).await;
    let results = results.unwrap_or_else(|error| vec![Err(error); batch.waiters.len()]);
    for ((sender, permit), result) in batch.waiters.into_iter().zip(results) {
        drop(permit);
        // The caller may have dropped its future.
        let _ = sender.send(result);
    }
}

async fn send_batch(
    transport: &Transport,
    region: u32,
    mut body: Vec<u8>,
) -> Result<Vec<AttemptResult>, ClientError> {
    body.extend_from_slice(BODY_SUFFIX);
    let request = ApiRequest::new(Method::POST, "/v1/commands")
        .with_region(region)
        .with_body("application/json", body)
        .with_timeout(transport.config.command_attempt_timeout);
    let (url, response) = transport.open_response(&request).await?;
    let BatchResponse { results } = decode_json(&transport.read_body(&url, response).await?)?;
    if results
        .iter()
        .any(|result| matches!(result, BatchResult::Problem(problem) if problem.code == "timeout"))
    {
        transport.routes.lock().record_failure(&url, Some(region));
    }
    let convert_result = |result| match result {
        BatchResult::Applied(result) => Ok(result),
        BatchResult::Problem(problem) => Err(ClientError::Problem(problem)),
    };
    Ok(results.into_iter().map(convert_result).collect())
}
