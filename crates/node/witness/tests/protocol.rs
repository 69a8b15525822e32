//! Drives a witness over HTTP, as c2sp.org/tlog-witness specifies.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use cbb_merkle::merkle::{MerkleTree, hash_leaf};
use cbb_merkle::witness::AddCheckpoint;
use cbb_merkle::{Checkpoint, KeyKind, Note, NoteSigner};
use cbb_platform::Platform;
use cbb_witness::{DirectoryError, ReportKind, Witness, WitnessDirectory, WitnessKind, serve_witness};
use tempfile::TempDir;
use tokio::net::TcpListener;

const ORIGIN: &str = "example.com/log";

fn build_log_signer(origin: &str, seed: u8) -> NoteSigner {
    NoteSigner::new(origin, KeyKind::Log, &[seed; 32]).unwrap()
}

/// Builds a request for the log whose leaves are the characters of `leaves`.
fn build_request(signer: &NoteSigner, old_size: u64, leaves: &str) -> AddCheckpoint {
    let tree = MerkleTree::new(leaves.bytes().map(|leaf| hash_leaf(&[leaf])).collect());
    let checkpoint =
        Checkpoint { origin: signer.verifier_key().name().to_owned(), size: tree.get_size(), root: tree.get_root() };
    AddCheckpoint {
        old_size,
        proof: tree.prove_consistency(old_size).unwrap_or_default(),
        note: checkpoint.sign_note([signer]),
    }
}

fn build_body(old_size: u64, leaves: &str) -> String {
    build_request(&build_log_signer(ORIGIN, 1), old_size, leaves).to_string()
}

fn open_witness(path: &Path) -> Result<Witness, DirectoryError> {
    Witness::new(
        WitnessDirectory::create(&Platform::system(), path, "witness")?,
        vec![build_log_signer(ORIGIN, 1).verifier_key().clone()],
        WitnessKind::ReadsLeaves,
    )
}

/// Serves a witness in `path`, and returns a function that posts a body and returns the response.
async fn start_witness(path: &Path) -> impl AsyncFn(String) -> (u16, String) + use<> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/add-checkpoint", listener.local_addr().unwrap());
    tokio::spawn(serve_witness(listener, open_witness(path).unwrap()));
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    async move |body| {
        let response = client.post(&url).body(body).send().await.unwrap();
        let status = response.status().as_u16();
        assert_eq!(response.headers()["content-type"] == "text/x.tlog.size", status == 409);
        (status, response.text().await.unwrap())
    }
}

fn list_report_kinds(path: &Path) -> Vec<ReportKind> {
    WitnessDirectory::open(&Platform::system(), path)
        .unwrap()
        .list_reports()
        .unwrap()
        .iter()
        .map(|report| report.kind)
        .collect()
}

#[tokio::test]
async fn cosigns_extensions_and_reports_rewrites_and_rollbacks() {
    let directory = TempDir::new().unwrap();
    let post = start_witness(directory.path()).await;
    assert_eq!(post(build_body(0, "abc")).await.0, 200);
    assert_eq!(post(build_body(0, "abcde")).await, (409, "3\n".into()));
    let (status, cosignature) = post(build_body(3, "abcde")).await;
    assert_eq!(status, 200);
    let note: Note =
        format!("{}{cosignature}", build_request(&build_log_signer(ORIGIN, 1), 0, "abcde").note).parse().unwrap();
    let key =
        WitnessDirectory::open(&Platform::system(), directory.path()).unwrap().get_signer().verifier_key().clone();
    assert!(note.verify_key(&key).unwrap().is_some());
    assert_eq!(post(build_body(5, "abcde")).await.0, 200);
    assert_eq!(list_report_kinds(directory.path()), []);

    for _ in 0..2 {
        assert_eq!(post(build_body(5, "aXcde")).await.0, 422);
        assert_eq!(post(build_body(0, "aXcde")).await, (409, "5\n".into()));
        assert_eq!(post(build_body(5, "aXcdefg")).await.0, 422);
        assert_eq!(post(build_body(3, "abcd")).await, (409, "5\n".into()));
    }
    assert_eq!(
        list_report_kinds(directory.path()),
        [ReportKind::Rewritten, ReportKind::Inconsistent, ReportKind::RolledBack]
    );
    assert_eq!(post(build_body(5, "abcdefg")).await.0, 200);
    assert_eq!(list_report_kinds(directory.path()), [ReportKind::Rewritten, ReportKind::Inconsistent]);
}

#[tokio::test]
async fn refuses_bad_requests_without_a_report() {
    let directory = TempDir::new().unwrap();
    let post = start_witness(directory.path()).await;
    assert_eq!(post(build_request(&build_log_signer("example.com/other", 1), 0, "a").to_string()).await.0, 404);
    assert_eq!(post(build_request(&build_log_signer(ORIGIN, 2), 0, "a").to_string()).await.0, 403);
    assert_eq!(post(build_body(0, "a").replacen("\n1\n", "\n2\n", 1)).await.0, 403);
    let long_proof = AddCheckpoint { proof: vec![[0; 32]; 64], ..build_body(0, "a").parse().unwrap() };
    for body in
        [String::new(), build_body(2, "a"), build_body(0, "a").replace("old 0", "old 00"), long_proof.to_string()]
    {
        assert_eq!(post(body.clone()).await.0, 400, "{body:?}");
    }
    assert_eq!(list_report_kinds(directory.path()), []);
}

#[tokio::test]
async fn refuses_a_superfluous_proof_without_a_report() {
    let directory = TempDir::new().unwrap();
    let post = start_witness(directory.path()).await;
    for old_size in [0, 3] {
        let request = AddCheckpoint { proof: vec![[0; 32]], ..build_body(old_size, "abc").parse().unwrap() };
        assert_eq!(post(request.to_string()).await.0, 422);
        assert_eq!(list_report_kinds(directory.path()), []);
        assert_eq!(post(build_body(old_size, "abc")).await.0, 200);
    }
}

#[tokio::test]
async fn serves_its_latest_checkpoint_to_monitors() {
    let (directory, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (prefix, witness) =
        (format!("http://{}", listener.local_addr().unwrap()), open_witness(directory.path()).unwrap());
    let cosignature = witness.add_checkpoint(&build_body(0, "abc")).unwrap();
    tokio::spawn(serve_witness(listener, witness));
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let get =
        |origin: &str| client.get(format!("{prefix}/{}/checkpoint", cbb_crypto::sha256(&[origin.as_bytes()]))).send();
    let expected = format!("{}{cosignature}", build_request(&build_log_signer(ORIGIN, 1), 0, "abc").note);
    assert_eq!(get(ORIGIN).await.unwrap().text().await.unwrap(), expected);
    assert_eq!(get("example.com/other").await.unwrap().status(), 404);
}

#[test]
fn cosigns_only_one_of_concurrent_conflicting_checkpoints() {
    let directory = TempDir::new().unwrap();
    let witness = &open_witness(directory.path()).unwrap();
    let accepted_count = std::thread::scope(|scope| {
        let threads = ["a", "bb", "ccc", "dddd", "e", "ff"]
            .map(|leaves| scope.spawn(move || witness.add_checkpoint(&build_body(0, leaves))));
        threads.into_iter().filter_map(|thread| thread.join().unwrap().ok()).count()
    });
    assert_eq!(accepted_count, 1);
}

#[test]
fn state_survives_a_restart_and_damage_stops_cosigning() {
    let directory = TempDir::new().unwrap();
    let path = directory.path();
    let witness = open_witness(path).unwrap();
    witness.add_checkpoint(&build_body(0, "abc")).unwrap();
    assert!(matches!(open_witness(path), Err(DirectoryError::Locked(_))));
    assert_eq!(path.join("key.json").metadata().unwrap().permissions().mode() & 0o777, 0o600);
    drop(witness);

    let witness = open_witness(path).unwrap();
    assert!(witness.add_checkpoint(&build_body(0, "xyzw")).is_err());
    let checkpoint_path = path.join("checkpoints").read_dir().unwrap().next().unwrap().unwrap().path();
    let text = std::fs::read_to_string(&checkpoint_path).unwrap();
    std::fs::write(&checkpoint_path, text.replacen("\n3\n", "\n2\n", 1)).unwrap();
    let error = witness.add_checkpoint(&build_body(3, "abcd")).unwrap_err();
    assert!(error.to_string().contains("the checkpoint is damaged"), "{error}");
}

#[tokio::test]
async fn serves_tls_on_the_same_port_only_to_a_client_that_pins_its_key() {
    let (directory, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("https://{}/add-checkpoint", listener.local_addr().unwrap());
    tokio::spawn(serve_witness(listener, open_witness(directory.path()).unwrap()));
    let files = WitnessDirectory::open(&Platform::system(), directory.path()).unwrap();
    for (signer, is_accepted) in [(&build_log_signer(ORIGIN, 1), false), (files.get_signer(), true)] {
        let tls = cbb_protocol::build_pinned_http_config(signer.signing_key().get_public_key());
        let client = reqwest::Client::builder().no_proxy().tls_backend_preconfigured(tls).build().unwrap();
        let response = client.post(&url).body(build_body(0, "abc")).send().await;
        assert_eq!(response.map(|response| response.status().as_u16()).ok(), is_accepted.then_some(200));
    }
}
