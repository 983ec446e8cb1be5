//! Authenticates the sessions of remote hosts, keeps their views current, and routes their requests.
//!
//! Invariant: a session ends as soon as this node's view lacks its token. A host never receives the hash of
//! a token, and changes tokens or members only if its own has the scope `admin`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use zinc_flux_replication::LogId;

use crate::context::Context;
use crate::control::AccessStatus;
use crate::host_sessions::{HostSession, SessionId, hash_secret};
use crate::message::host::{Hello, StorageMessage};
use crate::message::{
    AnyControlRequest, AnyRequest, ControlError, ControlRequest, ControlResponse, Destination,
    LOCATOR_TIMEOUT, LocatorRequest, Request, RequestError, RequestId, RequestResult, Response,
};
use crate::request::Requester;

const HOST_SCOPE: &str = "host";
const ADMIN_SCOPE: &str = "admin";
const BOOTSTRAP_TOKEN_NAME: &str = "bootstrap";
/// Further sessions with a token that the view lacks are closed at once, and may try again.
const MAX_PENDING_HELLO_COUNT: usize = 256;
const TOKEN_REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
/// The limit on a host's name, build label and zone.
const MAX_LABEL_BYTES: usize = 256;

/// The first variant of `HostMessage`. Nothing else is decoded before a session is authenticated.
#[derive(Deserialize)]
pub(crate) enum Greeting {
    Hello(Box<Hello>),
}

/// A session, and the ID that its host has given a request.
type HostRequestId = (SessionId, RequestId);

#[derive(Default)]
pub(crate) struct HostGateway {
    /// The sessions whose token may be newer than the view, by the ID of their `RefreshView`.
    pending_hellos: BTreeMap<RequestId, (SessionId, Hello)>,
    /// The unanswered requests of hosts, by this node's ID and by the host's.
    host_ids: BTreeMap<RequestId, HostRequestId>,
    node_ids: BTreeMap<HostRequestId, RequestId>,
    /// The view and the format version with which the sessions were last compared.
    checked_versions: (LogId, u8),
}

/// Returns the name of the token with `token_hash`, and whether it has `scope`.
fn find_token<'a>(
    context: &'a Context,
    token_hash: [u8; 32],
    scope: &str,
) -> Option<(&'a str, bool)> {
    if context.config.bootstrap_token_hash == Some(token_hash) {
        return Some((BOOTSTRAP_TOKEN_NAME, true));
    }
    let mut tokens = context.routes.get_view().tokens.iter();
    let token = tokens.find(|token| token.secret_hash == token_hash)?;
    Some((&token.name, token.scopes.iter().any(|name| name == scope)))
}

/// Returns the name of a host's token, or why the host can have no session.
fn check_credentials(
    context: &Context,
    token_hash: [u8; 32],
    max_format_version: u8,
) -> Result<String, String> {
    let format_version = context.get_format_version();
    match find_token(context, token_hash, HOST_SCOPE) {
        None => Err("the token is unknown or revoked".to_owned()),
        Some((name, false)) => Err(format!("token {name:?} lacks the scope {HOST_SCOPE}")),
        Some(_) if max_format_version < format_version => Err(format!(
            "the world has format version {format_version}, but the host's release supports versions up to {max_format_version}"
        )),
        Some((name, true)) => Ok(name.to_owned()),
    }
}

fn check_identity(context: &Context, hello: &Hello) -> Result<(), String> {
    let (descriptor, world_id) = (&hello.descriptor, context.config.world_id);
    let mut labels = [&descriptor.name, &descriptor.build]
        .into_iter()
        .chain(&descriptor.zone);
    if hello.world_id.is_some_and(|id| id != world_id) {
        Err(format!("this node belongs to another world, {world_id}"))
    } else if labels.any(|label| label.len() > MAX_LABEL_BYTES) {
        Err(format!(
            "the name, the build and the zone of a host are limited to {MAX_LABEL_BYTES} bytes each"
        ))
    } else if !(descriptor.core_count.is_finite() && descriptor.core_count > 0.0) {
        Err(format!(
            "core_count {} is not a positive number",
            descriptor.core_count
        ))
    } else {
        Ok(())
    }
}

/// Returns whether `request` concerns the world's contents, and not its tokens or nodes.
fn is_in_host_scope(request: &ControlRequest) -> bool {
    use ControlRequest::*;
    match request {
        Keyed(_, request) | WithChecksum(_, request) => is_in_host_scope(request),
        BeginWorld(_) | CreateRegion { .. } | UploadRegionBlobs { .. } | GetCreationProgress => {
            true
        }
        GetWorldDefinition | GetView | RefreshView | GetStatus | CheckReadiness => true,
        Audit { .. } | ListAudits { .. } | GetCutRegions(_) => true,
        AddQuantity { .. } | SetCheckpointMode { .. } => true,
        ChangeTopology { .. }
        | RefuseTopologyChange { .. }
        | AwaitTopologyChange(_)
        | GetTopology => true,
        _ => false,
    }
}

/// Fails unless this node may submit `request` for the host of `session`.
pub(crate) fn check_request(
    context: &Context,
    session: SessionId,
    access_status: AccessStatus,
    request: &Request,
) -> Result<(), RequestError> {
    let token_hash = (context.host_sessions.get_session(session)).map(|session| session.token_hash);
    let token = token_hash.and_then(|hash| find_token(context, hash, ADMIN_SCOPE));
    let is_confirmed = access_status == AccessStatus::Confirmed
        || token_hash == context.config.bootstrap_token_hash;
    let Some((name, is_admin)) = token.filter(|_| is_confirmed) else {
        let cause = "this storage node cannot confirm that the host's token is still valid";
        return Err(ControlError::Unavailable(cause.to_owned()).into());
    };
    let is_permitted = match request {
        Request::Region(..) | Request::LocateAccount { .. } => true,
        Request::Control(request) => is_admin || is_in_host_scope(request),
        Request::ScanRegistry { .. } => is_admin,
    };
    (is_permitted.then_some(())).ok_or_else(|| {
        RequestError::Invalid(format!("token {name:?} lacks the scope {ADMIN_SCOPE}"))
    })
}

/// Sends the host of session `id` the changes of the view that it lacks.
fn send_view(context: &mut Context, id: SessionId) {
    let view = context.routes.get_view();
    if let Some(session) = context.host_sessions.get_session_mut(id)
        && !session.is_reader
        && session.view_version < view.version
        && view.world.is_some()
    {
        let base_version = std::mem::replace(&mut session.view_version, view.version);
        let message = StorageMessage::View(view.encode_host_update(base_version));
        context.host_sessions.send_message(id, &message);
    }
}

/// Accepts or refuses the session `id`, by a view that is current.
fn finish_hello(context: &mut Context, id: SessionId, hello: Hello) {
    let token_hash = hash_secret(&hello.token);
    let result = check_credentials(context, token_hash, hello.max_format_version)
        .and_then(|caller| check_identity(context, &hello).map(|()| caller));
    let caller = match result {
        Ok(caller) => caller,
        Err(cause) => return context.host_sessions.refuse_session(id, cause, true),
    };
    let session = HostSession::new(hello, token_hash, context.now.monotonic);
    context.host_sessions.accept_session(id, session);
    let welcome = StorageMessage::Welcome {
        world_id: context.config.world_id,
        node: context.config.node_id,
        caller,
        seed_peers: context.config.seed_peers.clone().into_iter().collect(),
        clock_rate: context.config.clock_rate,
    };
    context.host_sessions.send_message(id, &welcome);
    send_view(context, id);
}

impl HostGateway {
    /// Answers `hello`, after a read of the directory if this node's view does not settle it.
    pub fn handle_hello(
        &mut self,
        context: &mut Context,
        id: SessionId,
        access_status: AccessStatus,
        hello: Hello,
    ) {
        if !context.host_sessions.is_open(id) {
            return;
        }
        let token_hash = hash_secret(&hello.token);
        let is_settled = context.config.bootstrap_token_hash == Some(token_hash)
            || (access_status == AccessStatus::Confirmed
                && find_token(context, token_hash, HOST_SCOPE).is_some());
        if access_status == AccessStatus::Removed {
            (context.host_sessions).refuse_session(
                id,
                "this node was removed from the cluster",
                false,
            );
        } else if is_settled {
            finish_hello(context, id, hello);
        } else if self.pending_hellos.len() >= MAX_PENDING_HELLO_COUNT {
            (context.host_sessions).refuse_session(
                id,
                "too many unknown tokens are being checked",
                false,
            );
        } else {
            let request = AnyRequest::Control(ControlRequest::RefreshView.into());
            let request_id = context.send_request_as(
                Requester::Driver,
                Destination::Local,
                request,
                TOKEN_REFRESH_TIMEOUT,
            );
            self.pending_hellos.insert(request_id, (id, hello));
        }
    }

    /// Ends the sessions that a new view or format excludes, and sends the view to the others.
    pub fn update_sessions(&mut self, context: &mut Context) {
        let versions = (
            context.routes.get_view().version,
            context.get_format_version(),
        );
        if std::mem::replace(&mut self.checked_versions, versions) == versions {
            return;
        }
        let results = context
            .host_sessions
            .iter_all_sessions()
            .map(|(id, session)| {
                (
                    id,
                    check_credentials(context, session.token_hash, session.max_format_version),
                )
            });
        for (id, result) in results.collect::<Vec<_>>() {
            match result {
                Ok(_) => send_view(context, id),
                Err(cause) => context.host_sessions.refuse_session(id, cause, true),
            }
        }
    }

    /// Records that the response to this node's request `id` belongs to a host.
    pub fn add_request(&mut self, host_id: HostRequestId, id: RequestId) {
        self.host_ids.insert(id, host_id);
        self.node_ids.insert(host_id, id);
    }

    /// Sends a request of a region's writer, which asks only the account locator or for a view.
    pub fn send_writer_request(
        &mut self,
        context: &mut Context,
        host_id: HostRequestId,
        request: AnyRequest,
        timeout: Duration,
    ) {
        let request = match request {
            // A finished request has no results left, like the unused ID 0.
            AnyRequest::Locator(LocatorRequest::TakeResolutions(resolve_id)) => {
                let id = self.node_ids.get(&(host_id.0, resolve_id));
                AnyRequest::Locator(LocatorRequest::TakeResolutions(
                    *id.unwrap_or(&RequestId(0)),
                ))
            }
            AnyRequest::Locator(LocatorRequest::Resolve(..))
            | AnyRequest::Control(AnyControlRequest::Public(ControlRequest::RefreshView)) => {
                request
            }
            _ => {
                let cause = "a writer may only resolve accounts and refresh its view";
                return context
                    .host_sessions
                    .refuse_session(host_id.0, cause, false);
            }
        };
        let timeout = timeout.min(LOCATOR_TIMEOUT) + context.get_commit_allowance();
        let id = context.send_request_as(Requester::Driver, Destination::Local, request, timeout);
        self.add_request(host_id, id);
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.host_ids.contains_key(&id) || self.pending_hellos.contains_key(&id)
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        id: RequestId,
        mut result: RequestResult,
    ) {
        if let Some((session, hello)) = self.pending_hellos.remove(&id) {
            if result.is_err() || context.routes.get_view().world.is_none() {
                let cause = "this node cannot read the world's tokens yet";
                context.host_sessions.refuse_session(session, cause, false);
            } else if context.host_sessions.is_open(session) {
                finish_hello(context, session, hello);
            }
        } else if let Some((session, host_id)) = self.host_ids.remove(&id) {
            self.node_ids.remove(&(session, host_id));
            if let Ok(Response::Control(ControlResponse::View(view))) = &mut result {
                // The host substitutes its own view, which the update below completes.
                *view = Arc::default();
            }
            self.update_sessions(context);
            (context.host_sessions)
                .send_message(session, &StorageMessage::Response(host_id, result));
        }
    }
}
