//! Batches and retries commands.
//!
//! Invariant: every attempt of a command has the same key and region, and a failure is reported as
//! definite only if no earlier attempt can have taken effect. A batch holds the commands of one
//! region, so an unavailable region delays no other.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::Method;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore, oneshot, watch};
use tokio::time::{Instant, timeout_at};
use zinc_flux_api::limits::{MAX_BATCH_COMMAND_COUNT, MAX_BATCH_GET_COUNT, MAX_BODY_BYTES};
use zinc_flux_api::{BatchResponse, BatchResult, Command, CommandKey, CommandResult, Operation};

use crate::transport::{ApiRequest, Backoff, Transport, decode_json, encode_json};
use crate::{Client, ClientConfig, ClientError};

const BODY_PREFIX: &[u8] = br#"{"commands":["#;
const BODY_SUFFIX: &[u8] = b"]}";
const MAX_DOUBLING_COUNT: u32 = 6;

type AttemptResult = Result<CommandResult, ClientError>;
type Waiter = (oneshot::Sender<AttemptResult>, OwnedSemaphorePermit);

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
    /// The number of sent batches that have no response yet.
    in_flight_count: watch::Sender<u32>,
}

#[derive(Default)]
struct Batch {
    /// The JSON of a `BatchRequest`, without `BODY_SUFFIX`.
    body: Vec<u8>,
    waiters: Vec<Waiter>,
    get_count: usize,
}

impl RegionQueue {
    fn push_command(
        &mut self,
        json: &[u8],
        get_count: usize,
        permit: OwnedSemaphorePermit,
    ) -> oneshot::Receiver<AttemptResult> {
        let has_capacity = |batch: &mut Batch| {
            batch.waiters.len() < MAX_BATCH_COMMAND_COUNT
                && batch.get_count + get_count <= MAX_BATCH_GET_COUNT
                && batch.body.len() + json.len() + BODY_SUFFIX.len() < MAX_BODY_BYTES
        };
        let mut batch = self.batches.pop_if(has_capacity).unwrap_or_default();
        batch.body.extend_from_slice(if batch.waiters.is_empty() {
            BODY_PREFIX
        } else {
            b","
        });
        batch.body.extend_from_slice(json);
        batch.get_count += get_count;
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
                tokio::spawn(self.clone().flush_region(
                    command.region,
                    queue.last_flush_time,
                    queue.in_flight_count.clone(),
                ));
            }
            queue.push_command(&json, command.count_gets(), permit)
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

    async fn flush_region(
        self,
        region: u32,
        last_flush_time: Option<Instant>,
        in_flight_count: watch::Sender<u32>,
    ) {
        if let Some(last_flush_time) = last_flush_time {
            let batch_interval = self.transport.config.batch_interval;
            wait_for_flush(last_flush_time, batch_interval, in_flight_count.subscribe()).await;
        }
        let mut by_region = self.command_queues.by_region.lock();
        let queue = by_region.entry(region).or_default();
        queue.last_flush_time = Some(Instant::now());
        for batch in queue.batches.drain(..) {
            in_flight_count.send_modify(|count| *count += 1);
            let (transport, in_flight_count) = (self.transport.clone(), in_flight_count.clone());
            tokio::spawn(async move {
                let results = send_batch(&transport, region, batch.body).await;
                in_flight_count.send_modify(|count| *count -= 1);
                deliver_results(batch.waiters, results);
            });
        }
    }
}

/// Waits until a region's next batch is due. The interval doubles with each unanswered batch, so
/// that a slow region gets larger batches instead of one more connection per interval.
async fn wait_for_flush(
    last_flush_time: Instant,
    batch_interval: Duration,
    mut in_flight_count: watch::Receiver<u32>,
) {
    loop {
        let factor = match *in_flight_count.borrow_and_update() {
            0 => 1,
            count => 2 << count.min(MAX_DOUBLING_COUNT),
        };
        let due_time = last_flush_time + batch_interval * factor;
        if due_time <= Instant::now()
            || !matches!(
                timeout_at(due_time, in_flight_count.changed()).await,
                Ok(Ok(()))
            )
        {
            return;
        }
    }
}

fn deliver_results(waiters: Vec<Waiter>, results: Result<Vec<AttemptResult>, ClientError>) {
    let results = results.unwrap_or_else(|error| vec![Err(error); waiters.len()]);
    for ((sender, permit), result) in waiters.into_iter().zip(results) {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unanswered_batches_delay_flush_until_their_reply() {
        for (count, expected_delay_ms) in [(0, 2), (1, 8), (3, 32), (u32::MAX, 100)] {
            let (sender, receiver) = watch::channel(count);
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(100)).await;
                sender.send_replace(0);
                sender.closed().await;
            });
            let start_time = Instant::now();
            wait_for_flush(start_time, Duration::from_millis(2), receiver).await;
            assert_eq!(start_time.elapsed().as_millis(), expected_delay_ms);
        }
    }
}
