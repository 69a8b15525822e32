//! A SeaweedFS process with one S3 bucket on loopback. `scripts/setup/seaweedfs` installs it.

use std::net::SocketAddr;
use std::process::Stdio;

use object_store::aws::{AmazonS3, AmazonS3Builder};
use serde_json::json;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::harness::wait_until;

pub const BUCKET: &str = "fleet";
const LOG_NAME: &str = "weed.log";
const REGION: &str = "us-east-1";
const ACCESS_KEY_ID: &str = "recorder";
const SECRET_ACCESS_KEY: &str = "secret-of-this-test";

pub struct Seaweed {
    pub endpoint: String,
    process: Child,
    directory: TempDir,
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = std::fs::read(self.directory.path().join(LOG_NAME)).unwrap_or_default();
            let tail = String::from_utf8_lossy(&log[log.len().saturating_sub(4096)..]);
            eprintln!("--- log of weed, with exit status {:?} ---\n{tail}", self.process.try_wait());
        }
    }
}

impl Seaweed {
    /// Starts the store and creates the bucket, or says that the test checks nothing.
    pub async fn start(is_locked: bool) -> Option<Self> {
        let directory = TempDir::new().unwrap();
        let credentials = json!({"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY});
        let identity = json!({"name": "cbb", "credentials": [credentials], "actions": ["Admin"]});
        std::fs::write(directory.path().join("s3.json"), json!({"identities": [identity]}).to_string()).unwrap();
        // As an editor on Windows saves it.
        let secret = format!("\u{feff}{SECRET_ACCESS_KEY}\r\n");
        cbb_api::write_secret_file(&directory.path().join("secret"), secret.as_bytes()).unwrap();

        let addresses: Vec<SocketAddr> =
            (0..3).flat_map(|_| cbb_cluster::reserve_addresses(directory.path()).unwrap()).collect();
        let mut command = Command::new("weed");
        command.args(["server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]);
        command.args(["-master.peers=none", "-volume.max=64", "-volume.minFreeSpace=64MiB"]);
        command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
        for (service, pair) in ["s3", "master", "volume", "filer"].iter().zip(addresses.chunks(2)) {
            command.arg(format!("-{service}.port={}", pair[0].port()));
            command.arg(format!("-{service}.port.grpc={}", pair[1].port()));
        }
        let log = std::fs::File::create(directory.path().join(LOG_NAME)).unwrap();
        command.current_dir(&directory).stdout(Stdio::null()).stderr(log).kill_on_drop(true);
        let process = command.spawn().inspect_err(|error| {
            assert!(std::env::var_os("CBB_REQUIRE_ALL_CHECKS").is_none(), "cannot start weed: {error}");
            eprintln!("skipped: cannot start weed, which scripts/test installs: {error}");
        });
        let store = Self { endpoint: format!("http://{}", addresses[0]), process: process.ok()?, directory };

        let header = format!("x-amz-bucket-object-lock-enabled:{is_locked}");
        // A request that fails can still create the bucket, and each further one then fails too.
        let create_bucket = async || {
            store.send_request("", &["-X", "PUT", "-H", &header]).await;
            store.send_request("", &["--head"]).await
        };
        wait_until("the bucket exists", create_bucket).await;
        if is_locked {
            let rule = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule>\
                <DefaultRetention><Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention>\
                </Rule></ObjectLockConfiguration>";
            let options = ["-X", "PUT", "-H", "content-type:application/xml", "--data", rule];
            store.send_request("?object-lock=", &options).await.unwrap();
        }
        let options = ["-X", "PUT", "-H", "content-type:text/plain", "--data", "ready"];
        wait_until("a volume is writable", async || store.send_request("/ready", &options).await).await;
        Some(store)
    }

    /// Sends a signed request that `object_store` has no call for. Returns the reply unless it is an error.
    pub async fn send_request(&self, path: &str, curl_options: &[&str]) -> Option<String> {
        let mut command = Command::new("curl");
        command.args(["--silent", "--fail", "--noproxy", "*", "--aws-sigv4", &format!("aws:amz:{REGION}:s3")]);
        command.args(["--user", &format!("{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}")]);
        command.args(["-H", "x-amz-content-sha256:UNSIGNED-PAYLOAD"]).args(curl_options);
        let output = command.arg(format!("{}/{BUCKET}{path}", self.endpoint)).output().await.unwrap();
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned())
    }

    pub async fn enable_versioning(&self) {
        let configuration = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
        let options = ["-X", "PUT", "-H", "content-type:application/xml", "--data", configuration];
        self.send_request("?versioning=", &options).await.unwrap();
    }

    pub fn create_client(&self) -> AmazonS3 {
        let builder = AmazonS3Builder::new().with_endpoint(&self.endpoint).with_allow_http(true);
        let builder = builder.with_access_key_id(ACCESS_KEY_ID).with_secret_access_key(SECRET_ACCESS_KEY);
        builder.with_region(REGION).with_bucket_name(BUCKET).build().unwrap()
    }

    /// Returns the `[archive.s3]` table of a node that reaches the store through `endpoint`.
    pub fn format_settings(&self, endpoint: &str) -> String {
        format!(
            "[archive.s3]\nendpoint = '{endpoint}'\nregion = '{REGION}'\nbucket = '{BUCKET}'\nprefix = 'cbb'\n\
             access_key_id = '{ACCESS_KEY_ID}'\nsecret_access_key_file = '{}/secret'\n",
            self.directory.path().display()
        )
    }
}
