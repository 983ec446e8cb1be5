//! Reads of accounts and state entries: on a read stream, or over plain HTTP if a proxy refuses that.

use reqwest::Method;
use serde::de::DeserializeOwned;
use tokio::task::JoinSet;
use zinc_flux_api::binary::{self, MessageError, ReadTarget};
use zinc_flux_api::{Account, StateEntry};

use crate::completion::{Answer, Outcome};
use crate::error::create_region_error;
use crate::pending::EncodedCommand;
use crate::transport::ApiRequest;
use crate::{Client, ClientError};

/// Each read of a batch over plain HTTP occupies a connection.
const MAX_PLAIN_READ_COUNT: usize = 32;

type Decoder<T> = fn(&[u8]) -> Result<T, MessageError>;

impl Client {
    /// Reads `account` linearizably. Status 404 means that `region` does not hold it.
    pub async fn get_account(&self, region: u32, account: u64) -> Result<Account, ClientError> {
        let target = ReadTarget::Account(account.into());
        (self.read_target(region, target, binary::decode_account)).await
    }

    /// Reads an entry of the region's own application state. Status 404 means that it is absent.
    pub async fn read_state(&self, region: u32, key: &str) -> Result<StateEntry, ClientError> {
        let target = ReadTarget::State(None, key.to_owned());
        self.read_target(region, target, binary::decode_entry).await
    }

    /// Reads an entry of the state of `account` linearizably. Status 404 with the code `not_found`
    /// means that it is absent, and with another code that `region` does not hold the account.
    pub async fn read_account_state(
        &self,
        region: u32,
        account: u64,
        key: &str,
    ) -> Result<StateEntry, ClientError> {
        let target = ReadTarget::State(Some(account.into()), key.to_owned());
        self.read_target(region, target, binary::decode_entry).await
    }

    /// Returns the result of [`Client::get_account`] for each region and account, in their order.
    /// The reads are concurrent, and do not form one snapshot.
    pub async fn get_accounts(
        &self,
        accounts: impl IntoIterator<Item = (u32, u64)>,
    ) -> Vec<Result<Account, ClientError>> {
        let reads = (accounts.into_iter())
            .map(|(region, account)| (region, ReadTarget::Account(account.into())));
        (self.read_targets(reads.collect(), binary::decode_account)).await
    }

    /// Like [`Client::get_accounts`], for entries. Each is given by its region, its account or
    /// `None` for the region's own state, and its key.
    pub async fn read_states(
        &self,
        entries: impl IntoIterator<Item = (u32, Option<u64>, impl Into<String>)>,
    ) -> Vec<Result<StateEntry, ClientError>> {
        let reads = entries.into_iter().map(|(region, account, key)| {
            (
                region,
                ReadTarget::State(account.map(Into::into), key.into()),
            )
        });
        (self.read_targets(reads.collect(), binary::decode_entry)).await
    }

    async fn read_target<T: DeserializeOwned>(
        &self,
        region: u32,
        target: ReadTarget,
        decode: Decoder<T>,
    ) -> Result<T, ClientError> {
        let encode = || EncodedCommand::from_read(region, &target);
        let outcome = self.reads.submit_single(region, encode, true)?;
        match decode_outcome(outcome.await, decode)? {
            Some(value) => Ok(value),
            // The box keeps the future of the usual case small.
            None => {
                Box::pin(
                    self.transport
                        .fetch_json(build_plain_request(region, &target)),
                )
                .await
            }
        }
    }

    async fn read_targets<T: DeserializeOwned + Send + 'static>(
        &self,
        reads: Vec<(u32, ReadTarget)>,
        decode: Decoder<T>,
    ) -> Vec<Result<T, ClientError>> {
        let batch = self.reads.execute_batch(
            0..reads.len(),
            |&index| reads[index].0,
            |&index| EncodedCommand::from_read(reads[index].0, &reads[index].1),
            |outcome| decode_outcome(outcome, decode),
        );
        let (values, mut results) = (batch.await, Vec::with_capacity(reads.len()));
        let mut plain_reads = Vec::new();
        for (value, read) in values.into_iter().zip(reads) {
            results.push(value.transpose().unwrap_or_else(|| {
                let error = create_region_error(read.0, "the client's runtime has ended");
                plain_reads.push((results.len(), read));
                Err(error)
            }));
        }
        let (mut plain_reads, mut tasks) = (plain_reads.into_iter(), JoinSet::new());
        loop {
            while tasks.len() < MAX_PLAIN_READ_COUNT
                && let Some((index, (region, target))) = plain_reads.next()
            {
                let (transport, request) =
                    (self.transport.clone(), build_plain_request(region, &target));
                tasks.spawn(async move { (index, transport.fetch_json(request).await) });
            }
            let Some(Ok((index, result))) = tasks.join_next().await else {
                return results;
            };
            results[index] = result;
        }
    }
}

/// Returns `None` if the read needs plain HTTP.
fn decode_outcome<T>(outcome: Outcome, decode: Decoder<T>) -> Result<Option<T>, ClientError> {
    match outcome? {
        Answer::Value(value) => decode(&value).map(Some).map_err(|error| error.to_string()),
        Answer::NoStream => Ok(None),
        Answer::Applied(_) => Err("a read got the result of a command".to_owned()),
    }
    .map_err(ClientError::MalformedResponse)
}

fn build_plain_request(region: u32, target: &ReadTarget) -> ApiRequest {
    match target {
        ReadTarget::Account(account) => {
            ApiRequest::for_region(Method::GET, region, &format!("accounts/{}", account.0))
        }
        ReadTarget::State(account, key) => {
            let account = account.map(|account| ("account", account.0.to_string()));
            let query = Vec::from_iter([("key", key.clone())].into_iter().chain(account));
            ApiRequest::for_region(Method::GET, region, "state").with_query(query)
        }
    }
}
