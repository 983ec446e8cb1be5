//! `salvage`.
//!
//! Invariant: until the output is complete, an error or a signal resumes the nodes that this command
//! has frozen. The output gets its name only after the freeze is final.

mod report;

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, stream};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;
use zinc_flux::cluster::control::MemberState;
use zinc_flux::{NodeId, SeedPeer, SuccessorConfig, generate_world_id};
use zinc_flux_api::{InheritedAccess, InheritedNode, InheritedToken, NodeState};
use zinc_flux_client::Client;
use zinc_flux_cluster::control::salvage::{
    self, Salvage, SalvageError, SalvageNetwork, SalvageRequest, SalvageResponse, SalvagedWorld,
};

use self::report::{Outcome, Report};
use crate::arguments::{Connection, SalvageArguments};
use crate::atomic_file::AtomicFile;
use crate::backup_file::{
    BackupHeader, BackupWriter, Succession, create_backup_file, is_backup_file,
};
use crate::blob_file::BlobFile;
use crate::connection::{CONCURRENT_REQUEST_COUNT, create_client};
use crate::failure::Failure;
use crate::output::{print_line, start_progress_bar};

/// Surveys wait for silent nodes together. It leaves half of the usual limit of 1,024 descriptors.
const CONCURRENT_SURVEY_COUNT: usize = 256;
/// A node that is silent for longer is not read.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(5);

struct HttpNetwork {
    client: Client,
    urls: BTreeMap<NodeId, String>,
    /// The longest silence during the download of a region.
    read_timeout: Duration,
    blob_file: BlobFile,
}

impl HttpNetwork {
    async fn send_request(&self, node: NodeId, request: SalvageRequest) -> Result<SalvageResponse> {
        let timeout = match request.is_bulk_read() {
            true => self.read_timeout.max(SURVEY_TIMEOUT),
            false => SURVEY_TIMEOUT,
        };
        let url = &self.urls[&node];
        anyhow::ensure!(!url.is_empty(), "it has no [http] section");
        let bytes = (self
            .client
            .send_salvage_request(url, request.encode(), timeout))
        .await?;
        SalvageResponse::decode(&bytes).context("its response is from another release")
    }
}

impl SalvageNetwork for HttpNetwork {
    async fn exchange_requests(
        &mut self,
        requests: Vec<(NodeId, SalvageRequest)>,
    ) -> Vec<Result<SalvageResponse, String>> {
        let concurrent_count = match requests.iter().any(|(_, request)| request.is_bulk_read()) {
            true => CONCURRENT_REQUEST_COUNT,
            false => CONCURRENT_SURVEY_COUNT,
        };
        // A node that has failed gets no further request, each of which could wait for the timeout.
        let failures = std::sync::Mutex::new(BTreeMap::<NodeId, String>::new());
        let lock_failures = || failures.lock().expect("no thread panics with the lock");
        let send_request = async |(node, request)| {
            if let Some(cause) = lock_failures().get(&node) {
                return Err(cause.clone());
            }
            let result = self.send_request(node, request).await;
            (result.map_err(|error| format!("{error:#}")))
                .inspect_err(|cause| drop(lock_failures().insert(node, cause.clone())))
        };
        let responses = stream::iter(requests).map(send_request);
        responses.buffered(concurrent_count).collect().await
    }

    async fn sleep(&mut self, duration: Duration) {
        tokio::time::sleep(duration).await
    }

    fn add_member(&mut self, node: NodeId, http_url: &str) {
        self.urls.insert(node, http_url.to_owned());
    }

    fn store_blob(&mut self, blob: &zinc_flux_blob::Blob) -> Result<(), String> {
        (self.blob_file.append_blob(blob)).map_err(|error| format!("{error:#}"))
    }
}

pub async fn run_salvage(arguments: &SalvageArguments) -> Result<()> {
    let is_json = arguments.report.json;
    let output = (arguments.output.as_deref())
        .map(|path| create_backup_file(path).map(|file| (path, file)))
        .transpose()?;
    let directory =
        (output.as_ref()).map_or_else(std::env::temp_dir, |(_, file)| file.get_directory().into());
    let _spinner = start_progress_bar("Salvaging", None);
    let mut salvage = begin_salvage(&arguments.report.connection, &directory).await?;
    if arguments.abort {
        return print_line(match salvage.abort_latest().await.map_err(convert_error)? {
            true => "The salvage was aborted, and the world resumes.",
            false => "No node is frozen; nothing was changed.",
        });
    }
    let Some((path, file)) = output.filter(|_| !arguments.dry_run) else {
        let world = salvage.preview_world().await.map_err(convert_error)?;
        let outcome = Outcome::DryRun {
            is_estimate: !salvage.is_frozen(),
        };
        return Report::new(&world.report, outcome).print(is_json);
    };

    ensure!(
        !(arguments.accept_data_loss && is_backup_file(path)),
        "{} is a backup, which may hold data that this salvage loses; choose another path",
        path.display()
    );
    let [mut interrupt, mut terminate, mut hangup] = [
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
        signal(SignalKind::hangup())?,
    ];
    let write_output = async {
        let world = (salvage.freeze_world(fastrand::u64(..), arguments.accept_data_loss)).await?;
        spawn_blocking(move || write_backup(file, world)).await?
    };
    let create_interruption = || Err(Failure::Incomplete("interrupted".to_owned()).into());
    let result: Result<_> = tokio::select! {
        result = write_output => result,
        _ = interrupt.recv() => create_interruption(),
        _ = terminate.recv() => create_interruption(),
        _ = hangup.recv() => create_interruption(),
    };
    let (file, report, successor) = match result {
        Ok(output) => output,
        Err(error) => return Err(abort_salvage(&mut salvage, error, is_json).await),
    };
    let remedy = "the world stays frozen, and nothing is lost; repeat the command";
    (salvage.finalize().await.map_err(convert_error))
        .and_then(|()| file.commit_file())
        .context(remedy)?;
    Report::new(&report, Outcome::Written { path, successor }).print(is_json)
}

/// The regions' blobs go to a temporary file in `directory`.
async fn begin_salvage(
    connection: &Connection,
    directory: &std::path::Path,
) -> Result<Salvage<HttpNetwork>> {
    let cluster_file = connection.load_cluster_file()?;
    let nodes = cluster_file.nodes.iter();
    let network = HttpNetwork {
        client: create_client(&cluster_file, connection.timeout)?,
        urls: (nodes.map(|node| (NodeId(node.id), node.http_url.clone()))).collect(),
        read_timeout: connection.timeout,
        blob_file: BlobFile::create_temporary(directory)?,
    };
    let nodes = Vec::from_iter(network.urls.keys().copied());
    Salvage::begin(network, &nodes).await.map_err(convert_error)
}

/// Resumes the world after `error`, and returns the error with which the command ends.
async fn abort_salvage(
    salvage: &mut Salvage<HttpNetwork>,
    error: anyhow::Error,
    is_json: bool,
) -> anyhow::Error {
    let state = match salvage.abort().await {
        Ok(false) => "nothing was changed".to_owned(),
        Ok(true) => "the salvage was aborted, and the world resumes".to_owned(),
        Err(error @ SalvageError::AlreadyFinal(_)) => error.to_string(),
        Err(error) => format!("the world may be frozen ({error}); run `zinc-flux salvage --abort`"),
    };
    match error.downcast() {
        Ok(SalvageError::DataLoss(report)) => {
            let message = format!(
                "commits may be missing, so {state}. Start the unread nodes that you can, or add --accept-data-loss"
            );
            let result = Report::new(&report, Outcome::Refused).print(is_json);
            result.err().unwrap_or(Failure::CheckFailed(message).into())
        }
        Ok(error) => convert_error(error).context(state),
        Err(error) => error.context(state),
    }
}

fn convert_error(error: SalvageError) -> anyhow::Error {
    let message = error.to_string();
    match error {
        SalvageError::NoNode { .. }
        | SalvageError::Interference(_)
        | SalvageError::UnconfirmedFreeze { .. } => Failure::Incomplete(message).into(),
        SalvageError::NoWorld | SalvageError::Storage(_) | SalvageError::SeveralWorlds(..) => {
            anyhow!(message)
        }
        _ => Failure::CheckFailed(message).into(),
    }
}

/// Returns the complete file, which still has its temporary name.
fn write_backup(
    file: AtomicFile,
    world: SalvagedWorld,
) -> Result<(AtomicFile, salvage::SalvageReport, SuccessorConfig)> {
    let ancestor_ids = &world.succession.ancestor_ids;
    let seeds = world.succession.seeds.into_iter();
    let successor = SuccessorConfig {
        world_ids: [&ancestor_ids[1..], &[generate_world_id()]].concat(),
        seeds: (seeds.map(|(node_id, address)| SeedPeer { node_id, address })).collect(),
    };
    let header = BackupHeader {
        world_id: ancestor_ids[ancestor_ids.len() - 1].to_string(),
        epoch: (world.states.values().map(|state| state.get_epoch()).max()).unwrap_or(0),
        unix_time_ms: SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
        definition: world.definition,
        topology_version: world.topology.version,
        regions: Some(world.states.keys().copied().collect()),
        removed_regions: world.topology.removed_regions,
        succession: Some(Succession {
            first_world_id: ancestor_ids[0],
            successor: successor.clone(),
            node_count: world.succession.node_count,
            access: encode_access(world.succession.access),
        }),
    };
    let mut writer = BackupWriter::new(file, header)?;
    for state in world.states.into_values() {
        writer.append_snapshot(&state.encode_with_blobs()?)?;
    }
    Ok((writer.finish_backup()?, world.report, successor))
}

fn encode_access(access: salvage::InheritedAccess) -> InheritedAccess {
    let tokens = access.tokens.into_iter().map(|token| InheritedToken {
        name: token.name,
        secret_hash: token.secret_hash,
        scopes: token.scopes,
    });
    let nodes = access
        .members
        .into_iter()
        .map(|(node, member)| InheritedNode {
            id: node.0,
            state: match member.state {
                MemberState::Active => NodeState::Active,
                MemberState::Draining => NodeState::Draining,
                MemberState::Removed => NodeState::Removed,
            },
            peer_address: member.descriptor.peer_address,
            http_url: member.descriptor.http_url,
            machine: member.descriptor.machine,
            rack: member.descriptor.rack,
        });
    InheritedAccess {
        tokens: tokens.collect(),
        nodes: nodes.collect(),
        request_results: zinc_flux_api::StateValue(access.request_results),
        salvages: access.salvages,
    }
}
