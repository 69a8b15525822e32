//! Serves the files of the page, which are embedded as they are written.

use axum::Router;
use axum::http::header;
use axum::routing::get;
use include_dir::{Dir, File, include_dir};

static PAGE_DIRECTORY: Dir<'static> = include_dir!("$CARGO_MANIFEST_DIR/../../../web/src");

/// Allows only the page's own files and API. With Trusted Types and no policy, the browser refuses
/// to parse any string as HTML or script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Returns the routes `/` and `/web/FILE`. They hold no recorded data and need no credential.
pub fn build_page_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    add_directory(Router::new(), &PAGE_DIRECTORY)
}

fn add_directory<S: Clone + Send + Sync + 'static>(router: Router<S>, directory: &Dir<'static>) -> Router<S> {
    directory.files().fold(directory.dirs().fold(router, add_directory), add_file)
}

fn add_file<S: Clone + Send + Sync + 'static>(router: Router<S>, file: &'static File<'static>) -> Router<S> {
    let path = format!("/web/{}", file.path().display());
    let (path, content_type) = match path.rsplit('.').next() {
        Some("html") => ("/", "text/html; charset=utf-8"),
        Some("js") => (&*path, "text/javascript; charset=utf-8"),
        Some("css") => (&*path, "text/css; charset=utf-8"),
        Some("svg") => (&*path, "image/svg+xml"),
        _ => return router,
    };
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::REFERRER_POLICY, "no-referrer"),
    ];
    router.route(path, get((headers, file.contents())))
}
