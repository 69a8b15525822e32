//! Exports and queries whose sections come directly from the replicas.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::Body;
use bytes::Bytes;
use cbb_api::parts::*;
use cbb_api::query::{
    BUNDLE_VERSION_HEADER, EXPORT_PATH, ExportRequest, QUERY_PATH, QueryFormat, QueryRequest, SelectionRequest,
};
use cbb_api::{ApiError, Client, ClientConfig, ErrorCode, Request};
use cbb_evidence::{Answer, BundleVersion, DecodeOptions, Threads, TrustRoot, verify_bundle};
use cbb_http::HttpError;
use cbb_retrieval::{QueryReply, build_plan_request, fetch_answer, fetch_bundle, start_query};
use futures::{StreamExt, stream};
use serde_json::json;

use super::*;
use crate::harness::wait_until;
use crate::http::start_mock_server;
use crate::robot_session::{RunningAgent, run_query};

const SCENARIO: &str = r#"
sites = [{ name = "depot", robots = 12, grid.robots_per_zone = 2 }]
run = { history_s = 40, warm_up_s = 0, duration_s = 2 }
robots.emission.rate_hz = { uniform = [80, 120] }
robots.payload.size_bytes = 400
robots.citations = { share = 0.2, targets = [{ kind = "nearby" }] }
"#;
const OPTIONS: &str = "--site depot --from 2020-01-01T00:00:00Z --to 2120-01-01T00:00:00Z";

fn select_all() -> SelectionRequest {
    let (from, to) = ("2020-01-01T00:00:00Z".into(), "2120-01-01T00:00:00Z".into());
    SelectionRequest { site: "depot".into(), from, to, ..SelectionRequest::default() }
}

async fn start_with_history() -> TestCluster {
    add_history(TestCluster::start().await).await
}

async fn add_history(cluster: TestCluster) -> TestCluster {
    std::fs::write(cluster.get_path("history.toml"), SCENARIO).unwrap();
    cluster.run("sim history.toml --report report.json").await.assert_success();
    cluster
}

/// Verifies `bundle`, and returns the hash and the payload of each event.
fn list_payloads(cluster: &TestCluster, bundle: Bytes) -> BTreeSet<([u8; 32], Option<Vec<u8>>)> {
    let trust_root = TrustRoot::from_json(&std::fs::read(cluster.nodes.get_trust_root_path()).unwrap()).unwrap();
    let answer = verify_bundle(bundle, &trust_root, DecodeOptions::default(), &Threads).unwrap().answer;
    let mut reader = answer.payload_reader();
    answer.iter_by_chain().map(|event| (event.hash().0, reader.read(&event).unwrap().map(<[u8]>::to_vec))).collect()
}

async fn fetch_parts(client: &Client) -> Vec<Part> {
    let request = ExportRequest::new(select_all());
    let mut reader =
        FrameReader::new(client.send_request(&build_plan_request(EXPORT_PLAN_PATH, &request)).await.unwrap());
    let Frame::Parts(list) = reader.read_frame().await.unwrap().0 else { panic!("the plan has no parts") };
    list.parts
}

fn assert_same_lines(actual: &[u8], expected: &[u8], selection: &SelectionRequest) {
    for (actual, expected) in str::from_utf8(actual).unwrap().lines().zip(str::from_utf8(expected).unwrap().lines()) {
        assert_eq!(actual, expected, "{selection:?}");
    }
    assert_eq!(actual.len(), expected.len(), "{selection:?}");
}

async fn render_json(answer: Box<Answer>) -> Bytes {
    let chunks =
        cbb_query::encode_json(cbb_platform::Platform::system(), Arc::new(answer), cbb_query::JsonLayout::Document);
    chunks.map(Result::unwrap).collect::<Vec<_>>().await.concat().into()
}

#[tokio::test]
async fn client_of_an_earlier_bundle_version_gets_a_rendered_answer_or_the_upgrade_step() {
    let cluster = start_with_history().await;
    let client = cluster.nodes.client();
    let send_request = async |format| {
        client
            .send_request(&Request::post(QUERY_PLAN_PATH, &QueryPlanRequest { selection: select_all(), format }))
            .await
    };
    let mut response = send_request(Some(QueryFormat::Json)).await.unwrap();
    assert_eq!(response.headers()["content-type"], "application/json");
    let request = Request::post(QUERY_PATH, &QueryRequest::new(select_all(), QueryFormat::Json));
    let expected = client.fetch_bytes(&request).await.unwrap();
    assert_same_lines(&response.read_to_end().await.unwrap(), &expected, &select_all());
    let error = send_request(None).await.err().unwrap();
    assert!(error.to_string().contains("upgrade the client"), "{error}");
    let request = Request::post(EXPORT_PLAN_PATH, &ExportRequest::new(select_all()));
    let error = client.fetch_bytes(&request).await.map(drop).unwrap_err();
    assert!(error.to_string().contains("upgrade the client"), "{error}");
}

#[tokio::test]
async fn bundle_of_an_earlier_node_starts_with_its_version() {
    let cluster = TestCluster::start().await;
    let parts = Frame::Parts(PartList { node_url: String::new(), parts: Vec::new() });
    let plan = [parts, Frame::End].map(|frame| frame.encode(Bytes::new()).concat()).concat();
    let router = axum::Router::new().route(EXPORT_PLAN_PATH, axum::routing::post(async || plan));
    let mut config = ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
    config.endpoints = vec![start_mock_server(|_| router).await];
    let bundle = fetch_bundle(&Client::new(&config).unwrap(), &ExportRequest::new(select_all())).await.unwrap();
    assert_eq!(bundle.strip_prefix(cbb_evidence::BUNDLE_MAGIC), Some(&[2][..]));
}

#[tokio::test]
async fn client_renders_exactly_what_a_node_does() {
    use QueryFormat::*;
    let cluster = start_with_history().await;
    let client = cluster.nodes.client();
    let fetch_rendered = async |selection: &SelectionRequest, format| {
        client.fetch_bytes(&Request::post(QUERY_PATH, &QueryRequest::new(selection.clone(), format))).await.unwrap()
    };
    for (name, format) in [("json", Json), ("csv", Csv), ("parquet", Parquet), ("mcap", Mcap), ("perfetto", Perfetto)] {
        cluster.run(&format!("query {OPTIONS} --format {name} --output result")).await.assert_success();
        assert!(
            std::fs::read(cluster.get_path("result")).unwrap() == fetch_rendered(&select_all(), format).await,
            "{name}"
        );
    }

    let all: Value = serde_json::from_slice(&fetch_rendered(&select_all(), Json).await).unwrap();
    let get_text = |value: &Value| value.as_str().unwrap().to_owned();
    let (robots, events) = (Vec::from_iter(all["selected"].as_array().unwrap().iter().map(get_text)), &all["events"]);
    let [early, late] = [4000, 40_000].map(|position| get_text(&events[position]["earliest"]));
    let cases = [
        (SelectionRequest { from: early.clone(), to: late.clone(), ..select_all() }, Some(true)),
        (SelectionRequest { robots: robots[..8].to_vec(), from: early.clone(), ..select_all() }, Some(true)),
        (SelectionRequest { to: early, ..select_all() }, None),
        (SelectionRequest { zones: vec![get_text(&events[4000]["zone"])], to: late, ..select_all() }, None),
        (SelectionRequest { types: vec![get_text(&events[0]["type"])], ..select_all() }, Some(false)),
    ];
    for (selection, expects_evaluation) in cases {
        let reply = start_query(client, selection.clone(), Json).await.unwrap();
        let is_evaluated = matches!(reply, QueryReply::Evaluated(_));
        assert!(expects_evaluation.is_none_or(|expected| expected == is_evaluated), "{selection:?}");
        let text = match reply {
            QueryReply::Evaluated(answer) => render_json(answer).await,
            QueryReply::Rendered(mut response) => {
                assert_eq!(response.headers()["content-encoding"], "zstd");
                response.read_to_end().await.unwrap()
            }
        };
        let expected = fetch_rendered(&selection, Json).await;
        assert_same_lines(&text, &expected, &selection);
        let answer = fetch_answer(client, selection.clone()).await.unwrap();
        let text = render_json(answer.into()).await;
        if selection.types.is_empty() {
            assert_same_lines(&text, &expected, &selection);
            continue;
        }
        // A node skips the records of other types, which can change the order of concurrent events.
        let list_rows = |text: &[u8]| {
            let events = serde_json::from_slice::<Value>(text).unwrap()["events"].take();
            let describe = |event: &Value| ["hash", "context", "payload_base64"].map(|field| event[field].to_string());
            BTreeSet::from_iter(events.as_array().unwrap().iter().map(describe))
        };
        assert!(list_rows(&text) == list_rows(&expected), "{selection:?}");
    }
}

#[tokio::test]
async fn node_renders_for_a_user_of_one_site_if_the_evidence_has_a_robot_of_another() {
    let cluster = start_with_history().await;
    let robots = cluster.run("robot list --format json").await.parse_json()["robots"].take();
    let robots = Vec::from_iter(crate::harness::list_field(&robots, "name").into_iter().map(str::to_owned));
    cluster.run("site create yard").await.assert_success();
    cluster.run("token create alice --role investigator --site depot --output user.toml").await.assert_success();
    let alice = Client::new(&ClientConfig::load(&cluster.get_path("user.toml")).unwrap()).unwrap();
    assert!(matches!(start_query(&alice, select_all(), QueryFormat::Json).await, Ok(QueryReply::Evaluated(_))));

    for robot in &robots[8..] {
        cluster.run(&format!("robot move {robot} --site yard")).await.assert_success();
    }
    // The second selection has those robots only as context, which is known only after the streams are planned.
    for selection in [select_all(), SelectionRequest { robots: robots[..8].to_vec(), ..select_all() }] {
        let Ok(QueryReply::Rendered(mut response)) = start_query(&alice, selection.clone(), QueryFormat::Json).await
        else {
            panic!("the node did not render {selection:?}");
        };
        let request = Request::post(QUERY_PATH, &QueryRequest::new(selection, QueryFormat::Json));
        assert!(response.read_to_end().await.unwrap() == alice.fetch_bytes(&request).await.unwrap());
    }
}

/// Serves two addresses in front of `cluster`. It fails each plan after a prefetch frame, refuses the first request for
/// a part, never answers the second, and ends the next responses early, within their second section.
async fn start_cutting_proxy(cluster: &TestCluster, remaining_cuts: Arc<AtomicUsize>) -> Client {
    let (client, request_count) = (cluster.nodes.client().clone(), Arc::new(AtomicUsize::new(0)));
    let forward = async move |method: cbb_api::Method, uri: axum::http::Uri, body: Bytes| {
        if method == cbb_api::Method::GET {
            return Ok(Body::empty());
        }
        if uri.query().is_some_and(|query| query.contains("prefetch=true")) {
            let frames = [Frame::Prefetch(PartList { node_url: String::new(), parts: Vec::new() }), Frame::End];
            return Ok(Body::from(frames.map(|frame| frame.encode(Bytes::new()).concat()).concat()));
        }
        match (uri.path() == PART_PATH).then(|| request_count.fetch_add(1, Ordering::Relaxed)) {
            Some(0) => return Err(HttpError::new(ErrorCode::RateLimited, "retry later")),
            Some(1) => std::future::pending().await,
            _ => {}
        }
        let request = build_plan_request(uri.path(), &()).with_body("application/json", body);
        let response = client.send_request(&request).await.unwrap();
        let take_cut =
            || remaining_cuts.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1));
        if uri.path() != PART_PATH || take_cut().is_err() {
            return Ok(Body::from_stream(response.into_stream()));
        }
        let (frame, section) = FrameReader::new(response).read_frame().await.unwrap();
        let [prefix, section] = frame.encode(section);
        let chunks = [prefix.clone(), section.clone(), prefix, section.slice(..10)];
        Ok(Body::from_stream(stream::iter(chunks.map(Ok::<_, ApiError>))))
    };
    let add_version = async |response: axum::response::Response| {
        ([(BUNDLE_VERSION_HEADER, u8::from(BundleVersion::default()).to_string())], response)
    };
    let router = axum::Router::new().fallback(forward).layer(axum::middleware::map_response(add_version));
    let endpoints = vec![start_mock_server(|_| router.clone()).await, start_mock_server(|_| router).await];
    let config = ClientConfig::load(&cluster.nodes.get_client_config_path()).unwrap();
    Client::new(&ClientConfig { endpoints, ..config }).unwrap()
}

#[tokio::test]
async fn export_resumes_when_a_replica_is_unreachable_late_paused_or_killed() {
    let cluster = start_with_history().await;
    let (client, request) = (cluster.nodes.client().with_preferred_endpoint(0), ExportRequest::new(select_all()));
    let expected = list_payloads(&cluster, client.fetch_bytes(&Request::post(EXPORT_PATH, &request)).await.unwrap());
    assert!(expected.len() > 40_000 && expected.iter().all(|(_, payload)| payload.is_some()));
    let parts = fetch_parts(&client).await;
    assert_eq!(BTreeSet::from_iter(parts.iter().map(|part| &part.urls[0])).len(), 3);

    let remaining_cuts = Arc::new(AtomicUsize::new(3));
    let proxy_client = start_cutting_proxy(&cluster, remaining_cuts.clone()).await;
    assert!(list_payloads(&cluster, fetch_bundle(&proxy_client, &request).await.unwrap()) == expected);
    assert_eq!(remaining_cuts.load(Ordering::Relaxed), 0);

    let robot = cluster.run("robot list --format json").await.parse_json()["robots"][0]["name"].take();
    let redacted = ExportRequest { redacted_robots: vec![robot.as_str().unwrap().into()], ..request.clone() };
    let payloads = list_payloads(&cluster, fetch_bundle(&client, &redacted).await.unwrap());
    assert!(payloads.len() == expected.len() && (2000..8000).contains(&payloads.difference(&expected).count()));

    for is_killed in [false, true] {
        // The victim fails after the plan has given it parts.
        let plan = client.fetch_bytes(&build_plan_request(EXPORT_PLAN_PATH, &request)).await.unwrap();
        let target = 1;
        match is_killed {
            true => cluster.nodes.kill_node(target).await.unwrap(),
            false => cluster.nodes.pause_node(target).unwrap(),
        }
        assert!(list_payloads(&cluster, crate::http::fetch_planned_bundle(&cluster, plan, &request).await) == expected);
        if !is_killed {
            cluster.nodes.resume_node(target).unwrap();
        }
    }
}

/// The end of each attempt's window, and whether the node answered the attempt.
type Attempts = Arc<std::sync::Mutex<Vec<(String, bool)>>>;

/// Returns a client of `user.toml` whose requests go to the first node once each, and whose plans have distinct windows.
async fn start_numbering_proxy(cluster: &TestCluster) -> (Client, Attempts) {
    let (address, attempts) = (crate::http::get_loopback_address(cluster, 0), Attempts::default());
    let handler_attempts = attempts.clone();
    let forward = async move |method: cbb_api::Method,
                              uri: axum::http::Uri,
                              mut headers: axum::http::HeaderMap,
                              mut body: Bytes| {
        let attempt_index = (uri.path() == EXPORT_PLAN_PATH).then(|| {
            let mut attempts = handler_attempts.lock().unwrap();
            let to = format!("{}-01-01T00:00:00Z", 2120 + attempts.len());
            body = str::from_utf8(&body).unwrap().replace(&select_all().to, &to).into();
            attempts.push((to, false));
            attempts.len() - 1
        });
        headers.remove("host");
        let request = crate::http::create_http_client().request(method, format!("http://{address}{uri}"));
        let response = request.headers(headers).body(body).send().await.unwrap();
        let (status, mut headers) = (response.status(), response.headers().clone());
        headers.remove("transfer-encoding");
        if let Some(index) = attempt_index {
            handler_attempts.lock().unwrap()[index].1 = status.is_success();
        }
        (status, headers, response.bytes().await.unwrap())
    };
    let endpoints = vec![start_mock_server(|_| axum::Router::new().fallback(forward)).await];
    let config = ClientConfig::load(&cluster.get_path("user.toml")).unwrap();
    (Client::new(&ClientConfig { endpoints, ..config }).unwrap(), attempts)
}

/// A node that cannot write applies nothing, and still has the payloads.
#[tokio::test]
async fn node_that_lacks_an_expiry_serves_no_part_of_an_earlier_plan() {
    let cluster = add_history(TestCluster::start_with(3, "fault_injection_file = 'faults.json'").await).await;
    let leader_index = crate::monitoring::find_leader_index(&cluster).await;
    let stale_index = (leader_index + 1) % 3;
    let ticket = fetch_parts(&cluster.nodes.client().with_single_endpoint(leader_index)).await.remove(0).ticket;
    let fetch_part = async || {
        let url = format!("http://{}{PART_PATH}", crate::http::get_loopback_address(&cluster, stale_index));
        let request = crate::http::create_http_client().post(url).body(ticket.clone());
        let response = request.bearer_auth(crate::http::read_administrator_token(&cluster)).send().await.unwrap();
        (response.status(), response.text().await.unwrap())
    };
    wait_until("the node serves the part", async || (fetch_part().await.0 == 200).then_some(())).await;

    let faults = cbb_fleet_simulator::NodeFaults { available_bytes: Some(0), ..Default::default() };
    crate::node_faults::set_faults(&cluster, stale_index, faults);
    wait_until("the node cannot write", async || {
        cluster.run("retention set --other-types --max-age 1s").await;
        cluster.run("status").await.stdout.contains("cannot write the control state").then_some(())
    })
    .await;
    wait_until("the expiry is logged", async || {
        cluster.run("retention apply").await;
        cluster.run("retention list --format json").await.parse_json()["expiries"].get(0).map(drop)
    })
    .await;
    let (status, body) = fetch_part().await;
    assert!(status == 503 && body.contains("cannot confirm its expiry set"), "status={status}");
}

#[tokio::test]
async fn ticket_serves_only_its_user_until_the_token_is_revoked_and_is_audited_once() {
    let cluster = start_with_history().await;
    cluster.run("site create yard").await.assert_success();
    // One client for each node. Each retries status 503, which a node answers until it has learned a new token.
    let create_clients = async |arguments: &str| {
        cluster.run(&format!("token create {arguments} --output user.toml")).await.assert_success();
        let config = ClientConfig::load(&cluster.get_path("user.toml")).unwrap();
        let create_client = |endpoint| Client::new(&ClientConfig { endpoints: vec![endpoint], ..config.clone() });
        Vec::from_iter(config.endpoints.iter().cloned().map(|endpoint| create_client(endpoint).unwrap()))
    };
    let alice = create_clients("alice --role investigator --site depot").await;
    // A node that does not know the token yet refuses without an entry.
    alice[0].get_json::<serde_json::Value>("/v1/sites").await.unwrap();
    let (proxy_client, attempts) = start_numbering_proxy(&cluster).await;
    fetch_bundle(&proxy_client, &ExportRequest::new(select_all())).await.unwrap();
    let entries = cluster.run("audit --user alice --format json").await.parse_json()["entries"].take();
    let mut entries = entries.as_array().unwrap().clone();
    for (to, is_answered) in attempts.lock().unwrap().iter() {
        let is_match =
            |value: &mut serde_json::Value| value["action"] == "export" && value["details"]["selection"]["to"] == **to;
        // A busy node can refuse an attempt before or after its entry.
        let entry_count = entries.extract_if(.., is_match).count();
        assert!(entry_count == 1 || (entry_count == 0 && !is_answered), "to={to} entry_count={entry_count}");
    }
    assert!(entries.is_empty(), "{entries:?}");

    let ticket = &fetch_parts(&alice[0]).await[0].ticket;
    let list_refusals = async |clients: &[Client], request: &Request| {
        let mut codes = Vec::new();
        for client in clients {
            codes.push(client.fetch_bytes(request).await.err().map(|error| error.get_code().expect("a refusal")));
        }
        codes
    };
    let request = &create_part_request(ticket.clone());
    assert_eq!(list_refusals(&alice, request).await, [None; 3]);
    let forbidden = [Some(ErrorCode::Forbidden); 3];
    let mut altered = ticket.to_vec();
    altered[ticket.len() / 2] ^= 1;
    assert_eq!(list_refusals(&alice, &create_part_request(altered.into())).await, forbidden);
    for user in [
        "bob --role investigator --site depot",
        "alice --role investigator --site yard",
        "alice --role auditor --site depot",
    ] {
        assert_eq!(list_refusals(&create_clients(user).await, request).await, forbidden, "{user}");
    }

    let tokens = cluster.run("token list --format json").await.parse_json()["tokens"].take();
    for token in tokens.as_array().unwrap().iter().filter(|token| token["name"] == "alice") {
        cluster.run(&format!("token revoke {}", token["id"].as_str().unwrap())).await.assert_success();
    }
    assert_eq!(list_refusals(&alice, request).await, [Some(ErrorCode::Unauthenticated); 3]);
}

#[tokio::test]
async fn busy_robot_elsewhere_does_not_limit_the_depth_of_context() {
    let robots = ["cart", "tug"];
    let cluster = start_with_robots("", &robots).await;
    let [mut cart, mut tug] = robots.map(|robot| RunningAgent::start(&cluster, robot, ""));
    let mut citations = json!([]);
    for event_type in ["order", "plan", "accelerate"] {
        let event = json!({"type": event_type, "citations": citations, "pose": {"x": 0, "y": 0}});
        citations = json!([cart.save_event(event).await["token"]]);
    }
    tug.save_event(json!({"type": "odometry", "pose": {"x": 100, "y": 0}})).await;
    let start = Timestamp::now();
    cart.save_event(json!({"type": "collision", "citations": citations})).await;
    for _ in 0..30 {
        // The bounding box of this route contains the area, so only the entries show that the tug is elsewhere.
        for (x, y) in [(100, 100), (0, 100), (100, 100), (100, 0)] {
            tug.send_request(json!({"type": "odometry", "pose": {"x": x, "y": y}})).await;
        }
        for index in 0..1000 {
            tug.send_request(json!({"type": "scan", "urgent": index == 0 || index == 999})).await;
        }
        cart.save_event(json!({"type": "scan"})).await;
    }
    let selection = format!("--site plant --from {start} --to {} --near 0,0,5 --type collision", Timestamp::now());
    wait_until("the window is covered", async || {
        let answer = run_query(&cluster, &selection).await;
        (answer["elsewhere"] == json!(["tug"]) && list_reasons(&answer).is_empty()).then_some(())
    })
    .await;
    cluster.run(&format!("export {selection} --output incident.cbb")).await.assert_success();
    for source in [OFFLINE, &selection] {
        let types = list_types(&run_query(&cluster, source).await["events"]);
        assert_eq!(types, ["order*", "plan*", "accelerate*", "collision"], "{source}");
    }
}
