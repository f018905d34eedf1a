//! The embedded dashboard and chat page. They hold no data, so they need no key.

use axum::Router;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::get;

/// Even if markup from a node name or a model got into a page, it could run no script and load nothing from another
/// host. The page's own scripts may connect elsewhere, since they fail over to machines that start sharing later.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; connect-src 'self' http:; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

#[derive(rust_embed::Embed)]
#[folder = "assets"]
struct Assets;

/// Serves `index.html` at `/`, `chat.html` at `/chat`, and every other file under `/assets/`.
pub fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    Assets::iter().fold(Router::new(), |router, file_name| {
        let path = match file_name.strip_suffix(".html") {
            Some("index") => "/".to_owned(),
            Some(page_name) => format!("/{page_name}"),
            None => format!("/assets/{file_name}"),
        };
        router.route(&path, get(async move || get_asset(&file_name)))
    })
}

fn get_asset(file_name: &str) -> Response {
    let file = Assets::get(file_name).expect("routes exist only for embedded files");
    let headers = [
        (header::CONTENT_TYPE, file.metadata.mimetype()),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, file.data).into_response()
}
