//! Carries commands or reads to one node on a stream. If a proxy refuses the upgrade, it posts
//! commands in batches, and returns reads to their callers.
//!
//! Invariant: commands are numbered in the order in which they are passed in, and every one gets a
//! result unless the connection reports that it is closed.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use reqwest::{Method, Response, StatusCode};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use zinc_flux_api::limits::{MAX_BATCH_COMMAND_COUNT, MAX_BATCH_GET_COUNT};
use zinc_flux_api::{
    BatchResponse, BatchResult, COMMAND_STREAM_PATH, Command, LeaderHint, StreamReply, binary,
};

use crate::completion::{Answer, Outcome};
use crate::error::{ClientError, create_region_error};
use crate::pending::MAX_COMMAND_BYTES;
use crate::routes::NodeUrl;
use crate::transport::{ApiRequest, Transport, create_transport_error, decode_json, encode_json};

const READ_BUFFER_BYTES: usize = 32 << 10;
const BODY_PREFIX: &[u8] = br#"{"commands":["#;
const BODY_SUFFIX: &[u8] = b"]}";
/// Each unanswered batch occupies a connection, so batches are sent at most this often.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(5);
/// With this many unanswered flushes, a region's next one waits. The delay doubles with each further
/// one, so a silent region has about five when the first times out.
const UNDELAYED_FLUSH_COUNT: usize = 2;
const INITIAL_FLUSH_DELAY: Duration = Duration::from_millis(500);

/// Encoded commands and pings.
#[derive(Default)]
pub(crate) struct Messages {
    pub bytes: Vec<u8>,
    /// One for each command. One that waits for unanswered batches until then fails unsent.
    pub deadlines: Vec<Option<Instant>>,
    /// The shortest time from their write to the stream's next one.
    pub pause: Duration,
}

impl Messages {
    pub fn create_ping() -> Self {
        Self {
            bytes: binary::PING.into(),
            ..Self::default()
        }
    }

    /// Leaves buffers that fit as many typical commands.
    pub fn take_contents(&mut self) -> Self {
        const TYPICAL_MESSAGE_BYTES: usize = 80;
        let command_count = self.deadlines.len();
        let buffers = Self {
            bytes: Vec::with_capacity(command_count * TYPICAL_MESSAGE_BYTES),
            deadlines: Vec::with_capacity(command_count),
            pause: Duration::ZERO,
        };
        std::mem::replace(self, buffers)
    }

    /// Decodes the messages, with `None` for a ping.
    fn list_attempts(&self) -> impl Iterator<Item = Option<Attempt>> {
        let (mut bytes, mut deadlines) = (&self.bytes[..], self.deadlines.iter());
        std::iter::from_fn(move || {
            let body = binary::find_body(bytes)?;
            bytes = &bytes[binary::LENGTH_BYTES + body.len()..];
            Some(
                binary::read_command_region(body)
                    .ok()
                    .map(|region| Attempt {
                        region,
                        command: binary::decode_command(body, Vec::new()),
                        deadline: deadlines.next().copied().flatten(),
                    }),
            )
        })
    }
}

/// A command that is posted in a batch.
struct Attempt {
    region: u32,
    command: Result<Command, binary::MessageError>,
    deadline: Option<Instant>,
}

/// Commands, each with its number on the connection.
type IndexedCommands = Vec<(u64, Attempt)>;

#[derive(Clone, Copy)]
pub(crate) enum StreamKind {
    Commands,
    Reads,
}

pub(crate) enum ConnectionEvent {
    /// The node has answered the upgrade or a ping.
    Alive,
    Results(Vec<u64>, Outcome),
    /// The results of reads, each with its number.
    Values(Vec<(u64, Bytes)>),
    Leader(LeaderHint),
    Closed(ClientError),
}

/// The end of a connection that its task holds.
pub(crate) struct Connection {
    pub id: u64,
    pub kind: StreamKind,
    pub url: NodeUrl,
    pub transport: Arc<Transport>,
    pub events: UnboundedSender<(u64, ConnectionEvent)>,
}

impl Connection {
    pub async fn run_connection(self, messages: UnboundedReceiver<Messages>) {
        let connection = Arc::new(self);
        let Err(error) = connection.serve_messages(messages).await;
        connection.send_event(ConnectionEvent::Closed(error));
    }

    fn send_event(&self, event: ConnectionEvent) {
        // The dispatcher aborts this task when it ends.
        let _ = self.events.send((self.id, event));
    }

    /// Returns `None` if something between the client and the node does not support the upgrade.
    async fn open_stream(&self) -> Result<Option<Response>, ClientError> {
        let (path, protocol) = match self.kind {
            StreamKind::Commands => (COMMAND_STREAM_PATH, binary::PROTOCOL),
            StreamKind::Reads => (binary::READ_STREAM_PATH, binary::READ_PROTOCOL),
        };
        let request = ApiRequest::new(Method::GET, path).with_upgrade(protocol);
        let response = (self.transport.send_unmonitored(&self.url, &request).await)
            .map_err(|error| create_transport_error(&self.url, &*error))?;
        match response.status() {
            StatusCode::SWITCHING_PROTOCOLS => Ok(Some(response)),
            status
                if status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED
                    || matches!(status.as_u16(), 401 | 403 | 408 | 429) =>
            {
                match self.transport.read_error(&self.url, response).await {
                    // A node's own 403 has a problem document.
                    ClientError::MalformedResponse(_) if status == StatusCode::FORBIDDEN => {
                        Ok(None)
                    }
                    error => Err(error),
                }
            }
            _ => Ok(None),
        }
    }

    async fn serve_messages(
        self: &Arc<Self>,
        messages: UnboundedReceiver<Messages>,
    ) -> Result<Infallible, ClientError> {
        let response = self.open_stream().await?;
        self.send_event(ConnectionEvent::Alive);
        let Some(response) = response else {
            return Ok(match self.kind {
                StreamKind::Commands => self.post_batches(messages).await,
                StreamKind::Reads => self.return_reads(messages).await,
            });
        };
        let world_change = self.transport.world_pin.wait_for_change(response.headers());
        let stream = (response.upgrade().await)
            .map_err(|error| create_transport_error(&self.url, &error))?;
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            () = world_change => Err(ClientError::Transport {
                url: self.url.to_string(),
                cause: "the node belongs to a world other than the client's".to_owned(),
            }),
            result = self.read_replies(reader) => result,
            result = self.write_messages(writer, messages) => {
                result.map_err(|error| create_transport_error(&self.url, &error))
            }
        }
    }

    async fn write_messages(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        mut messages: UnboundedReceiver<Messages>,
    ) -> std::io::Result<Infallible> {
        let batch_interval = self.transport.config.batch_interval;
        loop {
            let groups = receive_messages(&mut messages).await;
            match &groups[..] {
                [group] => writer.write_all(&group.bytes).await?,
                _ => {
                    let parts = Vec::from_iter(groups.iter().map(|group| &group.bytes[..]));
                    writer.write_all(&parts.concat()).await?;
                }
            }
            writer.flush().await?;
            let pause = groups.iter().map(|group| group.pause).min();
            let pause = pause.unwrap_or_default().max(batch_interval);
            if !pause.is_zero() {
                tokio::time::sleep(pause).await;
            }
        }
    }

    async fn read_replies(
        &self,
        mut reader: impl AsyncRead + Unpin,
    ) -> Result<Infallible, ClientError> {
        let mut bytes = BytesMut::new();
        loop {
            bytes.reserve(READ_BUFFER_BYTES);
            let byte_count = (reader.read_buf(&mut bytes).await)
                .map_err(|error| create_transport_error(&self.url, &error))?;
            if byte_count == 0 {
                let error = std::io::Error::other("the node closed the stream");
                return Err(create_transport_error(&self.url, &error));
            }
            let mut length = 0;
            while let Some(body) = binary::find_body(&bytes[length..]) {
                length += binary::LENGTH_BYTES + body.len();
            }
            if length == 0 {
                // The answer to a ping cannot overtake the reply that is arriving.
                self.send_event(ConnectionEvent::Alive);
            }
            self.report_replies(&bytes.split_to(length).freeze())?;
        }
    }

    fn report_replies(&self, messages: &Bytes) -> Result<(), ClientError> {
        let (mut rest, mut values) = (&messages[..], Vec::new());
        while let Some(body) = binary::find_body(rest) {
            rest = &rest[binary::LENGTH_BYTES + body.len()..];
            if let (StreamKind::Reads, Some((index, value))) =
                (self.kind, binary::split_value_reply(body))
            {
                values.push((index, messages.slice_ref(value)));
            } else {
                let reply = binary::decode_reply(body);
                self.report_reply(
                    reply.map_err(|error| ClientError::MalformedResponse(error.to_string()))?,
                );
            }
        }
        if !values.is_empty() {
            self.send_event(ConnectionEvent::Values(values));
        }
        Ok(())
    }

    async fn return_reads(&self, mut messages: UnboundedReceiver<Messages>) -> Infallible {
        let mut indexes = 0..;
        loop {
            for group in receive_messages(&mut messages).await {
                let indexes = indexes.by_ref().take(group.deadlines.len()).collect();
                self.send_event(ConnectionEvent::Results(indexes, Ok(Answer::NoStream)));
            }
        }
    }

    fn report_reply(&self, reply: StreamReply) {
        self.send_event(match (reply.applied, reply.problem, reply.leader) {
            (Some(result), ..) => {
                ConnectionEvent::Results(reply.indexes, Ok(Answer::Applied(result)))
            }
            (_, Some(problem), _) => {
                ConnectionEvent::Results(reply.indexes, Err(ClientError::Problem(problem)))
            }
            (.., Some(hint)) => ConnectionEvent::Leader(hint),
            _ => ConnectionEvent::Alive,
        });
    }

    /// A batch holds the commands of one region, so that an unavailable region delays no other.
    async fn post_batches(
        self: &Arc<Self>,
        mut messages: UnboundedReceiver<Messages>,
    ) -> Infallible {
        let (mut indexes, mut tasks, mut queues) = (0.., JoinSet::new(), BTreeMap::new());
        loop {
            let mut groups = BTreeMap::<u32, IndexedCommands>::new();
            let new_messages = receive_messages(&mut messages).await;
            for attempt in new_messages.iter().flat_map(Messages::list_attempts) {
                let Some((attempt, index)) =
                    attempt.and_then(|attempt| Some((attempt, indexes.next()?)))
                else {
                    // Each batch has a timeout of its own.
                    self.send_event(ConnectionEvent::Alive);
                    continue;
                };
                groups
                    .entry(attempt.region)
                    .or_default()
                    .push((index, attempt));
            }
            for (region, commands) in groups {
                let queue = queues.entry(region).or_insert_with(|| {
                    let (sender, receiver) = mpsc::unbounded_channel();
                    tasks.spawn(self.clone().flush_queue(receiver));
                    sender
                });
                // The receiver ends only with the runtime.
                let _ = queue.send(commands);
            }
            tokio::time::sleep(self.transport.config.batch_interval.max(MIN_BATCH_INTERVAL)).await;
        }
    }

    /// Serves one region. A flush posts all its queued commands, in as many batches as they need.
    async fn flush_queue(self: Arc<Self>, mut queue: UnboundedReceiver<IndexedCommands>) {
        let (mut flushes, mut start_times) = (JoinSet::new(), Vec::new());
        while let Some(first_commands) = queue.recv().await {
            // A `retry_timeout` of zero means one attempt, whose deadline has always passed.
            let checks_deadlines = start_times.len() >= UNDELAYED_FLUSH_COUNT
                && !self.transport.config.retry_timeout.is_zero();
            // A finished flush is returned even after the deadline.
            while let Ok(Some(Ok(start_time))) =
                timeout_at(compute_flush_time(&start_times), flushes.join_next()).await
            {
                start_times.retain(|&time| time != start_time);
            }
            let (mut requests, mut batch) = (JoinSet::new(), Batch::default());
            let commands = std::iter::from_fn(|| queue.try_recv().ok()).flatten();
            let now = Instant::now();
            for (
                index,
                Attempt {
                    region,
                    command,
                    deadline,
                },
            ) in first_commands.into_iter().chain(commands)
            {
                if checks_deadlines && deadline.is_some_and(|deadline| now >= deadline) {
                    let error = create_region_error(
                        region,
                        "retry_timeout passed while the command was queued",
                    );
                    self.send_event(ConnectionEvent::Results(vec![index], Err(error)));
                    continue;
                }
                let (json, get_count) = match command {
                    Ok(command) => (encode_json(&command), command.count_gets()),
                    Err(error) => {
                        let error = ClientError::Invalid(error.to_string());
                        self.send_event(ConnectionEvent::Results(vec![index], Err(error)));
                        continue;
                    }
                };
                if !batch.has_capacity(&json, get_count) {
                    requests.spawn(self.clone().post_batch(std::mem::take(&mut batch)));
                }
                batch.push_command(index, &json, get_count);
            }
            if batch.indexes.is_empty() {
                continue;
            }
            requests.spawn(self.clone().post_batch(batch));
            let start_time = Instant::now();
            start_times.push(start_time);
            flushes.spawn(async move {
                while requests.join_next().await.is_some() {}
                start_time
            });
        }
    }

    async fn post_batch(self: Arc<Self>, batch: Batch) {
        let body = [BODY_PREFIX, &batch.elements, BODY_SUFFIX].concat();
        let request =
            ApiRequest::new(Method::POST, "/v1/commands").with_body("application/json", body);
        let response = self.transport.fetch_bytes_from(&self.url, &request).await;
        let error = match response.and_then(|body| decode_json::<BatchResponse>(&body)) {
            Ok(BatchResponse { results }) if results.len() == batch.indexes.len() => {
                for (index, result) in batch.indexes.into_iter().zip(results) {
                    let result = match result {
                        BatchResult::Applied(result) => Ok(Answer::Applied(result)),
                        BatchResult::Problem(problem) => Err(ClientError::Problem(problem)),
                    };
                    self.send_event(ConnectionEvent::Results(vec![index], result));
                }
                return;
            }
            Ok(_) => ClientError::MalformedResponse("the batch lacks some results".into()),
            Err(error) => error,
        };
        self.send_event(ConnectionEvent::Results(batch.indexes, Err(error)));
    }
}

/// Returns when a region's next flush may start, given the `start_times` of its unanswered ones.
fn compute_flush_time(start_times: &[Instant]) -> Instant {
    match (
        start_times.last(),
        start_times.len().checked_sub(UNDELAYED_FLUSH_COUNT),
    ) {
        (Some(&time), Some(excess_count)) => time + INITIAL_FLUSH_DELAY * (1 << excess_count),
        _ => Instant::now(),
    }
}

/// Waits for at least one message, and returns all that are queued.
async fn receive_messages(receiver: &mut UnboundedReceiver<Messages>) -> Vec<Messages> {
    let mut groups = Vec::new();
    if receiver.recv_many(&mut groups, usize::MAX).await == 0 {
        // The dispatcher is about to abort this task.
        std::future::pending::<()>().await;
    }
    groups
}

#[derive(Default)]
struct Batch {
    /// The commands, separated by commas.
    elements: Vec<u8>,
    indexes: Vec<u64>,
    get_count: usize,
}

impl Batch {
    fn has_capacity(&self, json: &[u8], get_count: usize) -> bool {
        self.indexes.is_empty()
            || (self.indexes.len() < MAX_BATCH_COMMAND_COUNT
                && self.get_count + get_count <= MAX_BATCH_GET_COUNT
                && self.elements.len() + json.len() < MAX_COMMAND_BYTES)
    }

    fn push_command(&mut self, index: u64, json: &[u8], get_count: usize) {
        if !self.indexes.is_empty() {
            self.elements.push(b',');
        }
        self.elements.extend_from_slice(json);
        self.indexes.push(index);
        self.get_count += get_count;
    }
}
