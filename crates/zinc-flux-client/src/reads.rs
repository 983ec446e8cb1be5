//! Reads of regions, status and audits.

use std::pin::Pin;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use reqwest::{Method, Response};
use zinc_flux_api::{
    Account, AccountPage, AccountQuery, Audit, AuditList, AuditRequest, CellQuery, CellRange,
    ChangeQuery, ChangeSet, FeedPage, FeedQuery, RegionCut, World,
};

use crate::error::BoxedError;
use crate::routes::NodeUrl;
use crate::transport::{ApiRequest, Backoff, LONG_ATTEMPT_TIMEOUT, decode_json};
use crate::{Client, ClientError};

/// A healthy stream carries a change set at least every second. While its node is silent, the
/// region's feed evicts commands.
const MIN_STREAM_IDLE_TIMEOUT: Duration = Duration::from_millis(1500);
/// The timeout rises to this while change sets are slow, as for a large region with many readers.
const MAX_STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

impl Client {
    /// Returns the world's settings and quantities.
    pub async fn get_world(&self) -> Result<World, ClientError> {
        self.transport
            .fetch_json(ApiRequest::new(Method::GET, "/v1/world"))
            .await
    }

    /// Finds `account`, in transit too. `region_hint`, a region that holds or held it, spares a
    /// read of the account registry. The read is linearizable. Status 404 means that it does not exist.
    pub async fn locate_account(
        &self,
        account: u64,
        region_hint: Option<u32>,
    ) -> Result<Account, ClientError> {
        let request = ApiRequest::new(Method::GET, format!("/v1/accounts/{account}"));
        self.transport
            .fetch_json(request.with_query([("region_hint", region_hint)]))
            .await
    }

    /// Reads a page of the accounts that `region` holds, by ascending ID. Pass its `next_after` as `after`
    /// for the next one.
    pub async fn list_accounts(
        &self,
        region: u32,
        query: &AccountQuery,
    ) -> Result<AccountPage, ClientError> {
        self.transport
            .fetch_json(ApiRequest::for_region(Method::GET, region, "accounts").with_query(query))
            .await
    }

    /// Reads committed cell values linearizably.
    pub async fn read_cells(
        &self,
        region: u32,
        query: &CellQuery,
    ) -> Result<CellRange, ClientError> {
        self.transport
            .fetch_json(ApiRequest::for_region(Method::GET, region, "cells").with_query(query))
            .await
    }

    /// Reads a page of the region's committed commands that follow `after_sequence`.
    pub async fn read_feed(
        &self,
        region: u32,
        after_sequence: u64,
    ) -> Result<FeedPage, ClientError> {
        let query = FeedQuery {
            after: Some(after_sequence),
            limit: None,
        };
        self.transport
            .fetch_json(ApiRequest::for_region(Method::GET, region, "feed").with_query(query))
            .await
    }

    /// Follows the committed changes of `region`.
    pub fn stream_changes(&self, region: u32, query: ChangeQuery) -> ChangeStream {
        let reader = ChangeReader {
            client: self.clone(),
            region,
            query,
            connection: None,
            buffer: BytesMut::new(),
            idle_timeout: MIN_STREAM_IDLE_TIMEOUT,
        };
        ChangeStream {
            next_read: reader.into_next_read(),
        }
    }

    /// Takes and checks a cut. `retains_state` permits [`Client::read_cut_snapshot`] afterwards.
    pub async fn run_audit(&self, retains_state: bool) -> Result<Audit, ClientError> {
        let request =
            ApiRequest::new(Method::POST, "/v1/audits").with_json(&AuditRequest { retains_state });
        self.transport
            .fetch_json(request.without_effect().with_timeout(LONG_ATTEMPT_TIMEOUT))
            .await
    }

    /// Returns at most the `max_count` latest retained audits, oldest first.
    pub async fn list_audits(&self, max_count: u32) -> Result<Vec<Audit>, ClientError> {
        let request = ApiRequest::new(Method::GET, "/v1/audits").with_query([("limit", max_count)]);
        Ok(self
            .transport
            .fetch_json::<AuditList>(request)
            .await?
            .audits)
    }

    /// Returns the sources and sinks of `region` at the recent audit with `epoch`.
    pub async fn get_region_cut(&self, region: u32, epoch: u64) -> Result<RegionCut, ClientError> {
        self.transport
            .fetch_json(ApiRequest::for_region(
                Method::GET,
                region,
                &format!("cuts/{epoch}"),
            ))
            .await
    }

    /// Returns the encoded state of `region` at the recent audit with `epoch`.
    pub async fn read_cut_snapshot(&self, region: u32, epoch: u64) -> Result<Bytes, ClientError> {
        self.read_cut_snapshot_part(region, epoch, 0, None).await
    }
}

/// The committed changes of one region. It reconnects and resumes by itself.
pub struct ChangeStream {
    /// It outlives a cancelled call, with its connection.
    next_read: NextRead,
}

type NextRead =
    Pin<Box<dyn Future<Output = (ChangeReader, Result<ChangeSet, ClientError>)> + Send + Sync>>;

struct ChangeReader {
    client: Client,
    region: u32,
    query: ChangeQuery,
    connection: Option<(NodeUrl, Response)>,
    buffer: BytesMut,
    idle_timeout: Duration,
}

impl ChangeStream {
    /// Waits for the next change set. An idle region yields an empty one every second.
    ///
    /// After a cancellation, as by `select!` or `timeout`, the next call continues the same read.
    pub async fn read_change_set(&mut self) -> Result<ChangeSet, ClientError> {
        let (reader, result) = (&mut self.next_read).await;
        self.next_read = reader.into_next_read();
        result
    }
}

impl ChangeReader {
    fn into_next_read(mut self) -> NextRead {
        Box::pin(async move {
            let result = self.read_change_set().await;
            (self, result)
        })
    }

    async fn read_change_set(&mut self) -> Result<ChangeSet, ClientError> {
        let start_time = Instant::now();
        let mut backoff = Backoff::new(self.client.transport.config.retry_timeout);
        loop {
            let result = self.read_line().await;
            self.idle_timeout =
                (start_time.elapsed() * 2).clamp(MIN_STREAM_IDLE_TIMEOUT, MAX_STREAM_IDLE_TIMEOUT);
            match result {
                Ok(line) => {
                    let changes: ChangeSet = decode_json(&line)?;
                    self.query.cursor = Some(changes.cursor.clone());
                    return Ok(changes);
                }
                Err(error) => backoff.wait_for_retry(error).await?,
            }
        }
    }

    /// An error drops the connection.
    async fn read_line(&mut self) -> Result<BytesMut, ClientError> {
        let transport = &self.client.transport;
        let (url, mut response) = match self.connection.take() {
            Some(connection) => connection,
            None => {
                self.buffer.clear();
                let request = ApiRequest::for_region(Method::GET, self.region, "changes")
                    .with_query(&self.query);
                transport.open_response(&request).await?
            }
        };
        let mut scanned_length = 0;
        loop {
            if let Some(offset) = self.buffer[scanned_length..]
                .iter()
                .position(|&byte| byte == b'\n')
            {
                self.connection = Some((url, response));
                return Ok(self.buffer.split_to(scanned_length + offset + 1));
            }
            scanned_length = self.buffer.len();
            let chunk = read_chunk(&mut response, self.idle_timeout)
                .await
                .map_err(|error| transport.record_failure(&url, Some(self.region), &*error))?;
            self.buffer.extend_from_slice(&chunk);
        }
    }
}

pub(crate) async fn read_chunk(
    response: &mut Response,
    idle_timeout: Duration,
) -> Result<Bytes, BoxedError> {
    Ok(tokio::time::timeout(idle_timeout, response.chunk())
        .await??
        .ok_or("the stream ended")?)
}
