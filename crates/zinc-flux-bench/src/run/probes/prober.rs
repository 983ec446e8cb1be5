//! The connections that all probes share.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use anyhow::Context;
use zinc_flux::RegionId;
use zinc_flux_client::{Client, ClientConfig, ClientError, api, generate_command_key};
use zinc_flux_workload::Observation;
use zinc_flux_workload::history::ProbeObservation;

use super::STEP_INTERVAL;
use crate::run::progress::RunState;
use crate::run::submission::{Reply, submit_command};

const COMMAND_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Prober<'a> {
    pub state: &'a RunState,
    /// Routes requests to leaders, and retries them.
    pub client: Client,
    config: ClientConfig,
    node_clients: RefCell<BTreeMap<u32, Client>>,
}

impl<'a> Prober<'a> {
    pub fn new(state: &'a RunState, config: ClientConfig) -> anyhow::Result<Self> {
        Ok(Self {
            state,
            client: Client::new(ClientConfig {
                command_attempt_timeout: COMMAND_ATTEMPT_TIMEOUT,
                ..config.clone()
            })?,
            config,
            node_clients: RefCell::default(),
        })
    }

    /// Returns a client that makes one attempt, at `node`.
    pub fn get_node_client(&self, node: u32) -> anyhow::Result<Client> {
        Ok(match self.node_clients.borrow_mut().entry(node) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => entry
                .insert(Client::new(ClientConfig {
                    urls: vec![self.config.urls[node as usize].clone()],
                    routes_to_leaders: false,
                    retry_timeout: Duration::ZERO,
                    ..self.config.clone()
                })?)
                .clone(),
        })
    }

    pub fn choose_node(&self) -> u32 {
        fastrand::u32(..self.config.urls.len() as u32)
    }

    pub async fn submit_command(&self, command: &api::Command) -> anyhow::Result<Reply> {
        submit_command(&self.client, command, STEP_INTERVAL).await
    }

    pub fn record_probe(&self, probe: ProbeObservation) {
        self.state.record_observations([Observation::Probe(probe)]);
    }
}

pub fn build_command(region: RegionId, operations: Vec<api::Operation>) -> api::Command {
    api::Command {
        region: region.0,
        key: generate_command_key(),
        operations,
    }
}

/// Returns the operation that stores `value` in the state of `account`, or of the region.
pub fn build_put(account: Option<u64>, key: &str, value: u64) -> api::Operation {
    api::Operation::Put {
        account: account.map(Into::into),
        key: key.to_owned(),
        value: api::StateValue(value.to_le_bytes().to_vec()),
        expected_version: None,
    }
}

/// Decodes what [`build_put`] stored; an absent entry is zero.
pub fn decode_counter(entry: Option<&api::StateEntry>) -> anyhow::Result<u64> {
    entry.map_or(Ok(0), |entry| {
        let bytes = entry.value.0.as_slice().try_into();
        Ok(u64::from_le_bytes(
            bytes.with_context(|| format!("{entry:?} is not a counter"))?,
        ))
    })
}

/// Returns `None` if a read got no answer, and `Some(None)` for "not found".
pub fn classify_read<T>(result: Result<T, ClientError>) -> anyhow::Result<Option<Option<T>>> {
    match result {
        Ok(value) => Ok(Some(Some(value))),
        Err(error) if error.get_status() == Some(404) => Ok(Some(None)),
        Err(error) if error.is_retryable() => Ok(None),
        Err(error) => Err(error.into()),
    }
}
