//! The dashboard's static files. They hold no data, so they need no token.

use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::{Router, routing};

const HTML: &str = "text/html; charset=utf-8";
const CSS: &str = "text/css; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// `connect-src` is open because the page fails over to the other nodes.
const SECURITY_POLICY: &str = "default-src 'self'; connect-src *; img-src data:; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

#[rustfmt::skip]
const ASSETS: [(&str, &str, &str); 8] = [
    ("/", HTML, include_str!("../../dashboard/index.html")),
    ("/dashboard/style.css", CSS, include_str!("../../dashboard/style.css")),
    ("/dashboard/api.js", SCRIPT, include_str!("../../dashboard/api.js")),
    ("/dashboard/colors.js", SCRIPT, include_str!("../../dashboard/colors.js")),
    ("/dashboard/main.js", SCRIPT, include_str!("../../dashboard/main.js")),
    ("/dashboard/map.js", SCRIPT, include_str!("../../dashboard/map.js")),
    ("/dashboard/panels.js", SCRIPT, include_str!("../../dashboard/panels.js")),
    ("/dashboard/viewport.js", SCRIPT, include_str!("../../dashboard/viewport.js")),
];

pub(super) fn build_asset_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let mut router = Router::new();
    for (path, content_type, text) in ASSETS {
        let headers = [
            (CONTENT_TYPE, content_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
        ];
        router = router.route(path, routing::get((headers, text)));
    }
    router
}
