//! Commands, alone and in batches.
//!
//! Invariant: a command gets the same document whether it is sent alone, in a batch or again.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::Path;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::http::{HeaderMap, HeaderValue, StatusCode};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::value::RawValue;
use zinc_flux_api::limits::{MAX_BATCH_COMMAND_COUNT, MAX_BATCH_GET_COUNT};
use zinc_flux_api::{
    self as api, BatchRequest, BatchResponse, BatchResult, CommandRequest, CommandResult,
    LEADER_HEADER, RouteTable, Scope, StreamReply,
};
use zinc_flux_cluster::{RegionRequest, RegionResponse};
use zinc_flux_ledger::{
    Command, CommandBatch, CommandKey, CommandOutcome, CommandReply, OperationOutput, Refusal,
};

use super::{ApiError, ApiResult, JsonBody, Registry, Session, encode_nodes, expect_response};
use crate::http::connections::Connection;
use crate::http::operations::decode_operation;
use crate::http::stream::StreamEncoding;
use crate::http::stream::read_leading_region;

const _: () = assert!(MAX_BATCH_COMMAND_COUNT <= zinc_flux_cluster::MAX_BATCH_COMMAND_COUNT);

/// How long the valid commands of a batch wait for the lookup of another command's quantity.
const MAX_REFRESH_DELAY: Duration = Duration::from_secs(2);

/// Executes one command atomically, at most once per idempotency key.
///
/// Status 409 is a refusal without effect, and 422 a key reused with other operations. After 503
/// the outcome is unknown: retry with the same key. After 410 the key is too old to tell. After 429
/// `not_admitted` this attempt had no effect: retry after `retry_after_ms`.
#[utoipa::path(post, path = "/v1/regions/{region}/commands", request_body = CommandRequest,
    params(("region" = u32, Path), ("Idempotency-Key" = String, Header, format = "uuid", description = "A UUIDv7")),
    responses((status = OK, body = CommandResult)))]
pub async fn execute_command(
    Extension(session): Extension<Session>,
    Path(region): Path<u32>,
    headers: HeaderMap,
    JsonBody(body): JsonBody<CommandRequest>,
) -> ApiResult<impl IntoResponse> {
    let command = api::Command {
        region,
        key: parse_key(&headers)?,
        operations: body.into_operations(),
    };
    let result = execute_in_region(session.clone(), region, &[&command])
        .await?
        .remove(0);
    Ok((create_leader_header(&session, region), result.map(Json)))
}

/// A [`BatchRequest`] whose commands are parsed separately, so that a malformed one fails alone.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnparsedBatch {
    commands: Vec<Box<RawValue>>,
}

/// Parses the commands for whose region the caller has credit, and also returns how many others it has
/// refused. One check covers all commands of a region, because they execute in order.
fn parse_commands(
    session: &Session,
    batch: UnparsedBatch,
) -> (Vec<ApiResult<api::Command>>, usize) {
    let (node, mut credits, mut refused_count) = (&session.server.node, BTreeMap::new(), 0);
    let mut check_credit = |region: u32| {
        let get_credit = || {
            node.get_credit(region, &session.caller, 0)
                .map_err(ApiError::from)
        };
        (credits.entry(region).or_insert_with(get_credit).clone())
            .inspect_err(|_| refused_count += 1)
    };
    let commands = Vec::from_iter(batch.commands.iter().map(|text| {
        (read_leading_region(text.get().as_bytes()).map(&mut check_credit)).transpose()?;
        let command: api::Command =
            serde_json::from_str(text.get()).map_err(ApiError::from_invalid)?;
        check_credit(command.region).map(|_| command)
    }));
    node.record_refusals(refused_count);
    (commands, refused_count)
}

/// Executes independent commands, each with its own region, key and result.
#[utoipa::path(post, path = "/v1/commands", request_body = BatchRequest,
    responses((status = OK, body = BatchResponse)))]
pub async fn execute_batch(
    Extension(session): Extension<Session>,
    JsonBody(batch): JsonBody<UnparsedBatch>,
) -> ApiResult<impl IntoResponse> {
    let command_count = batch.commands.len();
    if !(1..=MAX_BATCH_COMMAND_COUNT).contains(&command_count) {
        return Err(ApiError::from_invalid(format!(
            "command count {command_count} is outside the range 1 to {MAX_BATCH_COMMAND_COUNT}"
        )));
    }
    let (commands, refused_count) = parse_commands(&session, batch);
    let get_count: usize = commands
        .iter()
        .flatten()
        .map(api::Command::count_gets)
        .sum();
    if get_count > MAX_BATCH_GET_COUNT {
        return Err(ApiError::from_invalid(format!(
            "the batch's get operation count {get_count} exceeds {MAX_BATCH_GET_COUNT}"
        )));
    }
    // The request itself has paid for one command.
    session.charge_requests((command_count - refused_count).saturating_sub(1) as u32);
    let mut commands_by_region = BTreeMap::<u32, Vec<_>>::new();
    for command in commands.iter().flatten() {
        commands_by_region
            .entry(command.region)
            .or_default()
            .push(command);
    }
    let mut executions = Vec::new();
    for (&region, commands) in &commands_by_region {
        executions.push(execute_in_region(session.clone(), region, commands));
    }
    let region_results = join_all(executions)
        .await
        .into_iter()
        .map(|results| results.map(Vec::into_iter));
    let mut results_by_region: BTreeMap<_, _> =
        commands_by_region.keys().zip(region_results).collect();
    let results = commands.iter().filter_map(|command| {
        let command = match command {
            Ok(command) => command,
            Err(error) => return Some(Err(error.clone())),
        };
        match results_by_region.get_mut(&command.region)? {
            Ok(results) => results.next(),
            Err(error) => Some(Err(error.clone())),
        }
    });
    let mut has_unavailable_result = false;
    let results = results
        .map(|result| {
            result.inspect_err(|error| {
                session.server.metrics.record_command_errors(error, 1);
                has_unavailable_result |= error.0.status == StatusCode::SERVICE_UNAVAILABLE;
            })
        })
        .map(|result| {
            result.map_or_else(|error| BatchResult::Problem(error.0), BatchResult::Applied)
        })
        .collect();
    let closes_connection = has_unavailable_result && session.server.may_be_partitioned();
    Ok((
        closes_connection.then_some([(CONNECTION, "close")]),
        (commands.iter().flatten().next())
            .and_then(|command| create_leader_header(&session, command.region)),
        Json(BatchResponse { results }),
    ))
}

/// Upgrades the connection to a command stream, which needs `Upgrade: zinc-flux-commands`.
///
/// After status 101, send one `Command` per line. Each line from the node is a `StreamReply`.
/// `Upgrade: zinc-flux-binary-commands` selects the binary encoding of the same messages.
#[utoipa::path(get, path = "/v1/commands/stream",
    responses((status = SWITCHING_PROTOCOLS, body = StreamReply, content_type = "application/x-ndjson")))]
pub async fn open_stream(
    Extension(session): Extension<Session>,
    Extension(connection): Extension<Connection>,
    headers: HeaderMap,
) -> impl IntoResponse {
    let values = (headers.get_all(UPGRADE).into_iter()).filter_map(|value| value.to_str().ok());
    let protocols = Vec::from_iter(values.flat_map(|value| value.split(',')).map(str::trim));
    let [binary_protocol, json_protocol] = StreamEncoding::ALL.map(StreamEncoding::get_protocol);
    let encoding = (StreamEncoding::ALL.into_iter())
        .find(|encoding| protocols.contains(&encoding.get_protocol()));
    let status = if let Some(encoding) = encoding {
        connection.request_upgrade(session, encoding);
        Ok(StatusCode::SWITCHING_PROTOCOLS)
    } else {
        let detail =
            format!("the header `Upgrade` is required, with {binary_protocol} or {json_protocol}");
        Err(ApiError::new(
            StatusCode::UPGRADE_REQUIRED,
            "upgrade_required",
            detail,
        ))
    };
    let protocol = encoding.map_or(json_protocol, StreamEncoding::get_protocol);
    ([(CONNECTION, "upgrade"), (UPGRADE, protocol)], status)
}

/// Returns the node to which each region's commands are best sent. It needs no directory.
#[utoipa::path(get, path = "/v1/routes", responses((status = OK, body = RouteTable)))]
pub async fn get_routes(Extension(session): Extension<Session>) -> Json<RouteTable> {
    let view = &session.view;
    let (mut replicas, mut later_replicas) = (Vec::new(), std::collections::BTreeMap::new());
    for (id, region) in view.iter_regions() {
        if id.0 as usize == replicas.len() {
            replicas.push(encode_nodes(&region.nodes));
        } else {
            later_replicas.insert(id.0, encode_nodes(&region.nodes));
        }
    }
    Json(RouteTable {
        node_urls: view
            .iter_members()
            .map(|(node, member)| (node.0, member.descriptor.http_url.clone()))
            .collect(),
        leaders: replicas
            .iter()
            .map(|nodes| nodes.first().copied())
            .collect(),
        replicas,
        later_replicas,
    })
}

fn parse_key(headers: &HeaderMap) -> ApiResult<CommandKey> {
    let text = headers
        .get("idempotency-key")
        .and_then(|value| value.to_str().ok());
    let text = text.ok_or_else(|| {
        ApiError::from_invalid("the header Idempotency-Key is required, with a UUIDv7")
    })?;
    // The IETF draft defines the value as a quoted string.
    text.trim_matches('"')
        .parse()
        .map_err(|error| ApiError::from_invalid(format!("Idempotency-Key: {error}")))
}

fn create_leader_header(
    session: &Session,
    region: u32,
) -> Option<[(&'static str, HeaderValue); 1]> {
    let url = session.server.find_leader_url(&session.view, region)?;
    Some([(LEADER_HEADER, url.parse().ok()?)])
}

/// Returns exactly one result per command, or one error for all of them.
pub(in crate::http) async fn execute_in_region(
    mut session: Session,
    region: u32,
    commands: &[&api::Command],
) -> ApiResult<Vec<ApiResult<CommandResult>>> {
    let (mut valid_commands, mut errors) = decode_commands(&session, commands);
    let lacks_quantity = |error: &ApiError| error.0.code == "unknown_quantity";
    if errors.iter().flatten().any(lacks_quantity) {
        match refresh_quantities(&mut session, !valid_commands.is_empty()).await {
            Ok(()) => (valid_commands, errors) = decode_commands(&session, commands),
            // The other commands need no directory.
            Err(refresh_error) => (errors.iter_mut().flatten())
                .filter(|error| lacks_quantity(error))
                .for_each(|error| *error = refresh_error.clone()),
        }
    }
    if valid_commands.is_empty() {
        return Ok(errors.into_iter().flatten().map(Err).collect());
    }
    let request = RegionRequest::ExecuteBatch(CommandBatch::from_iter(valid_commands).into());
    expect_response!(
        RegionResponse::Commands(replies) = session.call_region(region, request).await?
    );
    let mut replies = replies.into_iter();
    let results = errors.into_iter().map(|error| match error {
        Some(error) => Err(error),
        None => {
            expect_response!(Some(reply) = replies.next());
            encode_reply(session.get_registry(), reply?)
        }
    });
    Ok(results.collect())
}

/// Reads the view from the directory. With `has_valid_commands`, it waits at most [`MAX_REFRESH_DELAY`].
async fn refresh_quantities(session: &mut Session, has_valid_commands: bool) -> ApiResult<()> {
    let refresh = session.refresh_view();
    if !has_valid_commands {
        return refresh.await;
    }
    (tokio::time::timeout(MAX_REFRESH_DELAY, refresh).await).map_err(|_| {
        ApiError::from_unavailable(
            "the command names a quantity that this node does not know, and the directory has not answered",
        )
    })?
}

/// Returns the valid commands, and for every command its error, if any.
fn decode_commands(
    session: &Session,
    commands: &[&api::Command],
) -> (Vec<Command>, Vec<Option<ApiError>>) {
    let mut valid_commands = Vec::with_capacity(commands.len());
    let results = commands
        .iter()
        .map(|command| decode_command(session, command));
    let errors = results
        .map(|result| result.map(|command| valid_commands.push(command)).err())
        .collect();
    (valid_commands, errors)
}

pub(in crate::http) fn decode_command(
    session: &Session,
    command: &api::Command,
) -> ApiResult<Command> {
    let mut operations = Vec::with_capacity(command.operations.len());
    for operation in &command.operations {
        if matches!(
            operation,
            api::Operation::Source { .. } | api::Operation::Sink { .. }
        ) {
            session.require_scope(Scope::SourceSink)?;
        }
        operations.push(decode_operation(session.get_registry(), operation)?);
    }
    let command = Command {
        key: command.key,
        caller: session.caller.clone(),
        operations,
    };
    command.validate()?;
    Ok(command)
}

pub(in crate::http) fn encode_reply(
    registry: Registry<'_>,
    reply: CommandReply,
) -> ApiResult<CommandResult> {
    match reply.outcome {
        CommandOutcome::Applied { outputs } => Ok(CommandResult {
            tick: reply.tick,
            outputs: outputs.into_iter().map(encode_output).collect(),
        }),
        CommandOutcome::Refused {
            operation_index,
            refusal,
        } => {
            let mut error =
                ApiError::from_refusal(StatusCode::CONFLICT, &refusal, Some(operation_index));
            error.0.detail = describe_refusal(registry, &refusal);
            Err(error)
        }
    }
}

/// Returns the refusal's message with the quantity's name instead of its ID.
pub(super) fn describe_refusal(registry: Registry<'_>, refusal: &Refusal) -> String {
    let message = refusal.to_string();
    match *refusal {
        Refusal::InsufficientBalance { quantity, .. }
        | Refusal::BalanceOverflow { quantity, .. }
        | Refusal::UnknownQuantity { quantity } => message.replacen(
            &format!("quantity {quantity}"),
            &format!("quantity {}", registry.get_label(quantity)),
            1,
        ),
        _ => message,
    }
}

fn encode_output(output: OperationOutput) -> api::OperationOutput {
    match output {
        OperationOutput::Written {
            operation_index,
            version,
        } => api::OperationOutput {
            operation_index,
            version,
            value: None,
        },
        OperationOutput::Read {
            operation_index,
            entry,
        } => api::OperationOutput {
            operation_index,
            version: entry.as_ref().map_or(0, |entry| entry.version),
            value: entry.map(|entry| api::StateValue(entry.value.into())),
        },
    }
}
