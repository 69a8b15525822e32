//! Serves the page: its HTML, and one script, style sheet and icon that browsers cache.

use std::sync::{LazyLock, OnceLock};

use axum::Router;
use axum::http::{HeaderMap, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use include_dir::{Dir, include_dir};

use crate::accepts_zstd;
use crate::linker::{link_script, link_style_sheet};

static PAGE_DIRECTORY: Dir<'static> = include_dir!("$CARGO_MANIFEST_DIR/../../../web/src");

/// Allows only the page's own files and API. With Trusted Types and no policy, the browser refuses
/// to parse any string as HTML or script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

/// Takes a few milliseconds, once.
const ZSTD_LEVEL: i32 = 9;

struct Asset {
    path: &'static str,
    content_type: &'static str,
    text: String,
    compressed_text: OnceLock<Vec<u8>>,
    /// The query string that names these contents, which makes a response immutable.
    version: String,
}

static ASSETS: LazyLock<Vec<Asset>> = LazyLock::new(|| {
    let mut assets = vec![
        Asset::new("/web/main.js", "text/javascript; charset=utf-8", link_script("main.js", read_source)),
        Asset::new("/web/styles/main.css", "text/css; charset=utf-8", link_style_sheet("styles/main.css", read_source)),
        Asset::new("/web/icon.svg", "image/svg+xml", read_source("icon.svg").to_owned()),
    ];
    let add_version = |html: String, asset: &Asset| {
        let relative_path = &asset.path[1..];
        html.replace(relative_path, &format!("{relative_path}?{}", asset.version))
    };
    let html = assets.iter().fold(read_source("index.html").to_owned(), add_version);
    assets.push(Asset::new("/", "text/html; charset=utf-8", html));
    assets
});

fn read_source(path: &str) -> &'static str {
    let text = PAGE_DIRECTORY.get_file(path).and_then(|file| file.contents_utf8());
    text.unwrap_or_else(|| panic!("web/src/{path} is missing or is not UTF-8"))
}

impl Asset {
    fn new(path: &'static str, content_type: &'static str, text: String) -> Self {
        let version = hex::encode(&cbb_crypto::sha256(&[text.as_bytes()]).0[..8]);
        Self { path, content_type, text, compressed_text: OnceLock::new(), version }
    }

    fn create_response(&'static self, uri: &Uri, request_headers: &HeaderMap) -> Response {
        let is_immutable = uri.query() == Some(&self.version);
        let headers = [
            (header::CONTENT_TYPE, self.content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::VARY, "accept-encoding"),
            (header::CACHE_CONTROL, if is_immutable { "max-age=31536000, immutable" } else { "no-store" }),
        ];
        if !accepts_zstd(request_headers) {
            return (headers, self.text.as_str()).into_response();
        }
        let compress =
            || zstd::bulk::compress(self.text.as_bytes(), ZSTD_LEVEL).expect("the output has room for any input");
        (headers, [(header::CONTENT_ENCODING, "zstd")], self.compressed_text.get_or_init(compress).as_slice())
            .into_response()
    }
}

/// Returns the routes `/` and `/web/FILE`. They hold no recorded data and need no credential.
pub fn build_page_routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS.iter().fold(Router::new(), |router, asset| {
        let respond = move |uri: Uri, headers: HeaderMap| std::future::ready(asset.create_response(&uri, &headers));
        router.route(asset.path, get(respond))
    })
}
