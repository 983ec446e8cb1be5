//! The table of endpoints, from which the OpenAPI document is generated.
//!
//! Invariant: an endpoint's group decides its scope, in the server and in the document alike.

use std::sync::Arc;

use axum::http::header::CONTENT_TYPE;
use axum::middleware::from_fn_with_state;
use axum::{Router, routing};
use bytes::Bytes;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zinc_flux_api::limits::{MAX_BODY_BYTES, MAX_UPLOAD_BYTES};
use zinc_flux_api::{Problem, Scope};

use super::admission::{AdmissionPolicy, admit_request, finish_response};
use super::endpoints::{
    account_history, admin, audits, changes, commands, health, map, metrics, reads, salvage,
    status, subscriptions, tokens, topology, upgrade, world,
};
use super::problem::PROBLEM_CONTENT_TYPE;
use super::session::ServerState;

const _: () = assert!(MAX_UPLOAD_BYTES >= zinc_flux_cluster::MAX_PACKET_BYTES);

type Endpoints = OpenApiRouter<Arc<ServerState>>;

#[derive(OpenApi)]
#[openapi(info(title = "Zinc Flux"), components(schemas(Problem)))]
struct BaseDocument;

pub(super) fn build_router(server: &Arc<ServerState>) -> Router {
    let groups = [
        (
            list_overview_endpoints(),
            &[Scope::Read, Scope::Admin][..],
            MAX_BODY_BYTES,
        ),
        (list_read_endpoints(), &[Scope::Read], MAX_BODY_BYTES),
        (list_command_endpoints(), &[Scope::Command], MAX_BODY_BYTES),
        (list_admin_endpoints(), &[Scope::Admin], MAX_BODY_BYTES),
        (list_upload_endpoints(), &[Scope::Admin], MAX_UPLOAD_BYTES),
    ];
    let mut endpoints = Endpoints::with_openapi(BaseDocument::openapi())
        .routes(routes!(health::check_liveness))
        .routes(routes!(health::check_readiness));
    for (mut group, scopes, max_body_bytes) in groups {
        document_scope(&mut group, scopes);
        let policy = AdmissionPolicy {
            server: server.clone(),
            scopes,
            max_body_bytes,
        };
        endpoints = endpoints.merge(group.route_layer(from_fn_with_state(policy, admit_request)));
    }
    let (router, mut document) = endpoints.split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document
        .components
        .get_or_insert_default()
        .add_security_scheme("token", scheme);
    let document = Bytes::from(document.to_json().expect("the OpenAPI document serializes"));
    router
        .route(
            "/openapi.json",
            routing::get(([(CONTENT_TYPE, "application/json")], document)),
        )
        .merge(super::dashboard::build_asset_router())
        .layer(from_fn_with_state(server.clone(), finish_response))
        .with_state(server.clone())
}

/// Backups and other administrative procedures need these too.
fn list_overview_endpoints() -> Endpoints {
    Endpoints::new()
        .routes(routes!(world::get_world))
        .routes(routes!(topology::get_topology))
        .routes(routes!(topology::await_change))
        .routes(routes!(status::get_status))
        .routes(routes!(upgrade::get_upgrade_status))
        .routes(routes!(audits::run_audit, audits::list_audits))
}

fn list_read_endpoints() -> Endpoints {
    Endpoints::new()
        .routes(routes!(status::list_regions))
        .routes(routes!(reads::list_accounts))
        .routes(routes!(reads::get_account))
        .routes(routes!(reads::locate_account))
        .routes(routes!(reads::read_cells))
        .routes(routes!(reads::read_state))
        .routes(routes!(reads::open_read_stream))
        .routes(routes!(map::sample_map))
        .routes(routes!(changes::read_feed))
        .routes(routes!(changes::stream_changes))
        .routes(routes!(subscriptions::subscribe_cells))
        .routes(routes!(audits::get_region_cut))
        .routes(routes!(metrics::get_metrics))
}

fn list_command_endpoints() -> Endpoints {
    Endpoints::new()
        .routes(routes!(commands::execute_command))
        .routes(routes!(commands::execute_batch))
        .routes(routes!(commands::open_stream))
        .routes(routes!(commands::get_routes))
}

fn list_admin_endpoints() -> Endpoints {
    Endpoints::new()
        .routes(routes!(world::get_definition))
        .routes(routes!(world::add_quantity))
        .routes(routes!(world::set_checkpoint_mode))
        .routes(routes!(audits::read_cut_snapshot))
        .routes(routes!(audits::list_cut_chunks))
        .routes(routes!(world::get_archived_world))
        .routes(routes!(admin::set_node_state))
        .routes(routes!(upgrade::check_restart))
        .routes(routes!(upgrade::plan_restart))
        .routes(routes!(upgrade::finalize_upgrade))
        .routes(routes!(admin::move_region))
        .routes(routes!(admin::set_tick_rate))
        .routes(routes!(admin::resume_region))
        .routes(routes!(admin::recover_region))
        .routes(routes!(admin::recover_directory))
        .routes(routes!(admin::recover_shard))
        .routes(routes!(admin::scan_registry))
        .routes(routes!(account_history::read_history))
        .routes(routes!(
            account_history::report_archive,
            account_history::stop_archiving
        ))
        .routes(routes!(salvage::execute_salvage_request))
        .routes(routes!(
            tokens::create_token,
            tokens::list_tokens,
            tokens::revoke_token
        ))
}

fn list_upload_endpoints() -> Endpoints {
    Endpoints::new()
        .routes(routes!(world::begin_world, world::get_creation_progress))
        .routes(routes!(world::create_region))
        .routes(routes!(world::upload_region_blobs))
        .routes(routes!(world::begin_restore))
        .routes(routes!(topology::change_topology))
}

/// Adds the alternative `scopes` and the error response to every operation of `endpoints`.
fn document_scope(endpoints: &mut Endpoints, scopes: &[Scope]) {
    let problem = ResponseBuilder::new()
        .description("An RFC 9457 problem document")
        .content(
            PROBLEM_CONTENT_TYPE,
            Content::new(Some(Ref::from_schema_name("Problem"))),
        )
        .build();
    for item in endpoints.get_openapi_mut().paths.paths.values_mut() {
        for operation in [
            &mut item.get,
            &mut item.put,
            &mut item.post,
            &mut item.delete,
        ]
        .into_iter()
        .flatten()
        {
            operation.security = Some(
                scopes
                    .iter()
                    .map(|scope| SecurityRequirement::new("token", [scope.as_str()]))
                    .collect(),
            );
            operation.tags = Some(vec![scopes[0].as_str().to_owned()]);
            operation
                .responses
                .responses
                .insert("default".into(), problem.clone().into());
        }
    }
}
