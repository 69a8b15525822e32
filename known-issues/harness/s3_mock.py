"""An in-memory S3 bucket on loopback, with versioning, pagination and fault hooks."""

import collections
import email.utils
import http.server
import threading
import time
import urllib.parse
import uuid
from pathlib import Path

from harness.cluster import WORK_DIRECTORY

Version = collections.namedtuple("Version", "id body modified_at")


class MockBucket:
    """`intercept_request(method, key, query, body)` may block, and returns an HTTP status to refuse the request."""

    def __init__(self, is_versioned=True, page_size=1000):
        bucket = self
        self.is_versioned, self.page_size, self.versions, self.lock = is_versioned, page_size, {}, threading.RLock()
        self.intercept_request = lambda method, key, query, body: None
        self.secret_file = Path(WORK_DIRECTORY) / f"secret-{uuid.uuid4().hex}"
        self.secret_file.write_text("secret-of-this-script")
        self.secret_file.chmod(0o600)

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def handle_request(self):
                url = urllib.parse.urlsplit(self.path)
                key = urllib.parse.unquote(url.path).removeprefix("/history").removeprefix("/")
                query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
                length = int(self.headers.get("content-length", 0))
                body = self.rfile.read(length)
                if len(body) < length:
                    return
                status = bucket.intercept_request(self.command, key, query, body)
                status, headers, content = (
                    (status, {}, b"")
                    if status
                    else bucket.execute_request(self.command, key, query, body, self.headers.get("range"))
                )
                self.send_response_only(status)
                for name, value in {**headers, "content-length": len(content)}.items():
                    self.send_header(name, str(value))
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(content)

            do_GET = do_PUT = do_HEAD = do_DELETE = handle_request

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 512

        self.server = Server(("127.0.0.1", 0), Handler)
        self.server.handle_error = lambda *_: None

    def __enter__(self):
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.server.shutdown()
        self.server.socket.close()

    def clear_faults(self):
        self.intercept_request = lambda *_: None

    def format_settings(self, archive_keys=""):
        return (
            f'[archive]\n{archive_keys}\n[archive.s3]\nendpoint = "http://127.0.0.1:{self.server.server_address[1]}"\n'
            f'region = "us-east-1"\nbucket = "history"\naccess_key_id = "recorder"\n'
            f'secret_access_key_file = "{self.secret_file}"\n'
        )

    def list_keys(self, substring=""):
        with self.lock:
            return sorted(
                key for key, versions in self.versions.items() if substring in key and versions[-1].body is not None
            )

    def put_version(self, key, body):
        """Adds a version of `key`, which is a delete marker if `body` is None."""
        version = Version(uuid.uuid4().hex if self.is_versioned else "null", body, time.time())
        with self.lock:
            self.versions[key] = [other for other in self.versions.get(key, []) if other.id != version.id] + [version]
        return version

    def format_headers(self, version):
        headers = {"etag": f'"{version.id}"', "last-modified": email.utils.formatdate(version.modified_at, usegmt=True)}
        return headers | ({"x-amz-version-id": version.id} if self.is_versioned else {})

    def format_listing(self, query):
        prefix, start = query.get("prefix", ""), query.get("continuation-token") or query.get("start-after", "")
        names = [key for key in self.list_keys() if key.startswith(prefix)]
        if "delimiter" in query:
            names = sorted({prefix + "".join(name[len(prefix) :].partition("/")[:2]) for name in names})
        names, parts = [name for name in names if name > start], []
        for name in names[: self.page_size]:
            if name.endswith("/"):
                parts.append(f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>")
            else:
                parts.append(f"<Contents>{self.format_version(name, self.versions[name][-1])}</Contents>")
        parts.append(f"<IsTruncated>{str(len(names) > self.page_size).lower()}</IsTruncated>")
        if len(names) > self.page_size:
            parts.append(f"<NextContinuationToken>{names[self.page_size - 1]}</NextContinuationToken>")
        return f"<ListBucketResult>{''.join(parts)}</ListBucketResult>".encode()

    def format_version(self, key, version):
        modified_at = time.strftime("%Y-%m-%dT%H:%M:%S.000Z", time.gmtime(version.modified_at))
        return f"<Key>{key}</Key><Size>{len(version.body or b'')}</Size><LastModified>{modified_at}</LastModified>"

    def format_version_listing(self, prefix):
        parts = []
        for key in sorted(key for key in self.versions if key.startswith(prefix)):
            for index, version in enumerate(reversed(self.versions[key])):
                tag = "DeleteMarker" if version.body is None else "Version"
                parts.append(
                    f"<{tag}>{self.format_version(key, version)}<VersionId>{version.id}</VersionId>"
                    f"<IsLatest>{str(index == 0).lower()}</IsLatest></{tag}>"
                )
        return f"<ListVersionsResult><IsTruncated>false</IsTruncated>{''.join(parts)}</ListVersionsResult>".encode()

    def execute_request(self, method, key, query, body, byte_range):
        with self.lock:
            if "versions" in query:
                return 200, {}, self.format_version_listing(query.get("prefix", ""))
            if not key:
                return 200, {}, self.format_listing(query)
            if method == "PUT":
                return 200, self.format_headers(self.put_version(key, body)), b""
            if method == "DELETE":
                self.put_version(key, None)
                return 204, {}, b""
            versions = [it for it in self.versions.get(key, []) if query.get("versionId", it.id) == it.id]
        if not versions or versions[-1].body is None:
            return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
        content, headers = versions[-1].body, self.format_headers(versions[-1])
        if not byte_range:
            return 200, headers, content
        first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
        if first >= len(content):
            return 416, {}, b"<Error><Code>InvalidRange</Code></Error>"
        last = min(last, len(content) - 1)
        return 206, headers | {"content-range": f"bytes {first}-{last}/{len(content)}"}, content[first : last + 1]
