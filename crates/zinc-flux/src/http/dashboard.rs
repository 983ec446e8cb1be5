//! The dashboard's static files. They hold no data, so they need no token.

use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::{Router, routing};

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// `connect-src` is open because the page fails over to the other nodes.
const SECURITY_POLICY: &str = "default-src 'self'; connect-src *; img-src data:; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! embed_script {
    ($name:literal) => {
        (
            concat!("/dashboard/", $name),
            SCRIPT,
            include_str!(concat!("../../dashboard/", $name)),
        )
    };
}

#[rustfmt::skip]
const ASSETS: &[(&str, &str, &str)] = &[
    ("/", HTML, include_str!("../../dashboard/index.html")),
    ("/dashboard/style.css", CSS, include_str!("../../dashboard/style.css")),
    embed_script!("api.js"),
    embed_script!("colors.js"),
    embed_script!("elements.js"),
    embed_script!("format.js"),
    embed_script!("gestures.js"),
    embed_script!("health.js"),
    embed_script!("main.js"),
    embed_script!("map.js"),
    embed_script!("panels.js"),
    embed_script!("region.js"),
    embed_script!("viewport.js"),
];

pub(super) fn build_asset_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let mut router = Router::new();
    for &(path, content_type, text) in ASSETS {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
        ];
        router = router.route(path, routing::get((headers, text)));
    }
    router
}
