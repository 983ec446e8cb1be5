//! The endpoints. Their doc comments are also their descriptions in the OpenAPI document.

pub(super) mod account_history;
pub(super) mod admin;
pub(super) mod audits;
pub(super) mod changes;
pub(super) mod commands;
pub(super) mod health;
mod keyed;
pub(super) mod map;
pub(super) mod metrics;
pub(super) mod reads;
pub(super) mod salvage;
pub(super) mod status;
pub(super) mod subscriptions;
pub(super) mod tokens;
pub(super) mod topology;
pub(super) mod upgrade;
pub(super) mod world;

use super::admission::JsonBody;
use super::problem::{ApiError, ApiResult, expect_response};
use super::registry::Registry;
use super::session::Session;
use crate::NodeId;
use keyed::KeyQuery;

type JsonResult<T> = ApiResult<axum::Json<T>>;

fn encode_nodes(nodes: &[NodeId]) -> Vec<u32> {
    nodes.iter().map(|node| node.0).collect()
}
