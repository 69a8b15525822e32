//! What a user of the site `plant` learns of the site `depot`, on every route.

use cbb_api::parts::{EXPORT_PLAN_PATH, QUERY_PLAN_PATH};
use cbb_api::query::ExportRequest;
use cbb_api::{Client, ClientConfig, Method};
use cbb_evidence::{Answer, DecodeOptions, Serial, TrustRoot, verify_bundle};
use cbb_retrieval::{fetch_answer, fetch_bundle};
use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use crate::harness::{TestCluster, list_field, wait_until};
use crate::http::{create_http_client, get_loopback_address, send_request};
use crate::investigation::{list_types, record_event, record_with};
use crate::robot_session::run_query;

/// Everything that `depot` must keep to itself has one of these: its name, or a payload as text or Base64.
const MARKERS: [&str; 3] = ["depot", "secret", "c2VjcmV0"];

/// `leaver` moved from `plant` to `depot`, and `comer` and `idler` the other way.
/// `cart` cites `lift`, which cites `crane`.
struct TwoSites {
    cluster: TestCluster,
    token: String,
    selection: Value,
    /// `ROBOT:SEQUENCE` of the events `root`, `reply`, `order`, `depot-cause`, `depot-before` and `depot-after`.
    references: [String; 6],
}

/// Waits until no interval of an event so far can overlap that of a later one.
async fn separate_events() {
    let end = Timestamp::now() + SignedDuration::from_secs(1);
    wait_until("the intervals have ended", async || (Timestamp::now() > end).then_some(())).await;
}

impl TwoSites {
    async fn start() -> Self {
        let (cluster, start) = (TestCluster::start().await, Timestamp::now());
        cluster.run("site create depot").await.assert_success();
        for (site, robots) in [("plant", &["cart", "leaver"][..]), ("depot", &["lift", "crane", "comer", "idler"])] {
            for robot in robots {
                cluster.run(&format!("robot enroll {robot} --site {site} --robot-dir {robot}")).await.assert_success();
            }
        }
        let create_secret = |event_type: &str| json!({"type": event_type, "payload": "secret", "urgent": true});
        let create_stop = |event_type: &str| json!({"type": event_type, "payload": "public", "urgent": true});
        record_event(&cluster, "leaver", create_stop("early-stop")).await;
        let before = record_with(&cluster, "comer", "", &vec![create_secret("depot-before"); 3]).await.remove(0);
        record_event(&cluster, "idler", json!({"type": "park", "zone": "depot-bay"})).await;
        separate_events().await;
        cluster.run("robot move idler --site plant").await.assert_success();
        cluster.run("robot move leaver --site depot").await.assert_success();
        cluster.run("robot move comer --site plant").await.assert_success();
        separate_events().await;
        record_event(&cluster, "comer", create_stop("late-stop")).await;
        let schema = json!({"type": "cbb.schema:scan", "payload": "secret", "retained": true});
        let events = [create_secret("depot-after"), create_secret("depot-after"), schema];
        let after = record_with(&cluster, "leaver", "", &events).await.remove(0);

        let root = record_event(&cluster, "cart", json!({"type": "root"})).await;
        let cite = |event_type: &str, payload: &str, cited: &Value| json!({"type": event_type, "payload": payload, "citations": [cited["token"]]});
        let cause = record_event(&cluster, "crane", cite("depot-cause", "secret", &root)).await;
        let events = [create_secret("depot-neighbour"), cite("order", "secret", &cause)];
        let order = record_with(&cluster, "lift", "", &events).await.remove(1);
        let reply = record_event(&cluster, "cart", cite("reply", "public", &order)).await;
        for robot in ["lift", "leaver"] {
            cluster.run(&format!("robot revoke {robot} --reason depot")).await.assert_success();
        }
        // A node that has not seen the revocation yet reports nothing.
        let probe = async || {
            for robot in ["lift", "leaver"] {
                record_event(&cluster, robot, create_secret("depot-revoked")).await;
            }
            let findings = cluster.run("findings --format json").await.parse_json();
            let robots = list_field(&findings["findings"], "robot");
            (robots.contains(&"lift") && robots.contains(&"leaver")).then_some(())
        };
        wait_until("both revocations have a finding", probe).await;

        let token = cluster.run("token create local --role administrator --site plant").await.assert_success().stdout;
        cluster.run("token create local --role administrator --site plant --output local.toml").await.assert_success();
        let receipts =
            [("cart", root), ("cart", reply), ("lift", order), ("crane", cause), ("comer", before), ("leaver", after)];
        Self {
            cluster,
            token: token.trim().to_owned(),
            selection: json!({"site": "plant", "from": start.to_string(), "to": Timestamp::now().to_string()}),
            references: receipts.map(|(robot, receipt)| format!("{robot}:{}", receipt["sequence"])),
        }
    }

    async fn send_request(&self, method: Method, path: &str, body: &Value) -> (u16, bytes::Bytes) {
        let url = format!("http://{}{path}", get_loopback_address(&self.cluster, 0));
        let request = create_http_client().request(method, url).bearer_auth(&self.token);
        let request = request.header("content-type", "application/json").body(body.to_string());
        let (mut response, mut bytes) = (request.send().await.unwrap(), Vec::new());
        // An event stream has no end, so it is read until it has caught up.
        while !(path.starts_with("/v1/stream") && String::from_utf8_lossy(&bytes).contains(r#""has_more":false"#))
            && let Some(chunk) = response.chunk().await.unwrap()
        {
            bytes.extend(chunk);
        }
        (response.status().as_u16(), bytes.into())
    }

    async fn post_json(&self, path: &str, body: Value) -> Value {
        let (status, bytes) = self.send_request(Method::POST, path, &body).await;
        assert_eq!(status, 200, "{bytes:?}");
        serde_json::from_slice(&bytes).unwrap()
    }

    /// Returns everything that `bundle` holds, apart from the headers and sites of the robots that moved.
    fn describe_bundle(&self, bundle: bytes::Bytes) -> String {
        let trust_root = std::fs::read(self.cluster.get_path("cluster/trust-root.json")).unwrap();
        let trust_root = TrustRoot::from_json(&trust_root).unwrap();
        let robots = cbb_evidence::read_bundle(&bundle, &trust_root, &Serial).unwrap().evidence.robots;
        assert!(robots.iter().all(|robot| robot.findings.is_empty()), "{robots:?}");
        Self::describe_answer(&verify_bundle(bundle, &trust_root, DecodeOptions::default(), &Serial).unwrap().answer)
    }

    /// Returns everything that the user's client makes of the plan at `path`.
    async fn describe_plan(&self, path: &str, body: &Value) -> String {
        let client = Client::new(&ClientConfig::load(&self.cluster.get_path("local.toml")).unwrap()).unwrap();
        let selection = serde_json::from_value(body["selection"].clone()).unwrap();
        match path {
            EXPORT_PLAN_PATH => {
                self.describe_bundle(fetch_bundle(&client, &ExportRequest::new(selection)).await.unwrap())
            }
            _ => Self::describe_answer(&fetch_answer(&client, selection).await.unwrap()),
        }
    }

    fn describe_answer(answer: &Answer) -> String {
        let (mut text, mut payloads) = (String::new(), answer.payload_reader());
        for event in answer.loaded_events() {
            text += &String::from_utf8_lossy(payloads.read(&event).unwrap().unwrap_or_default());
            if !["leaver", "comer", "idler"].contains(&event.robot()) {
                text += &format!("{} {:?}", event.event_type(), event.robot_record());
            }
        }
        text
    }

    /// Returns each query string and body that some route might answer with data of `depot`.
    fn list_requests(&self, method: &Method) -> Vec<(&'static str, Value)> {
        if method == Method::GET {
            let from = "?from=2020-01-01T00:00:00Z";
            let queries = ["", from, "?site=plant", "?evidence=true", "?evidence=true&robot=leaver", "?id=1"];
            return queries.map(|query| (query, Value::Null)).into();
        }
        let mut selection = self.selection.clone();
        selection["include_system"] = json!(true);
        let mut robot_selection = selection.clone();
        robot_selection["robots"] = json!(["leaver", "comer"]);
        let mut bodies = vec![
            json!({"selection": robot_selection}),
            json!({"selection": self.selection}),
            json!({"selection": selection}),
            json!({"selection": selection, "urgent": true, "newest_first": true}),
            json!({"selection": {"from": selection["from"], "to": selection["to"]}}),
            json!({"selection": {"from": selection["from"], "to": selection["to"]}, "count_by": ["site", "zone", "type"]}),
            json!({"event": "leaver", "at": selection["to"]}),
            json!({"event": "comer", "at": selection["to"], "limit": 1, "since": "1h"}),
            json!({"selection": selection, "contents": {}}),
            json!({"name": "lift"}),
            json!({"name": "lift", "reason": "test"}),
            json!({"name": "leaver", "site": "plant"}),
            json!({"robot": "lift", "segments_base64": []}),
            json!({"id": "0".repeat(32), "text": "note"}),
        ];
        bodies.extend(["jsonl", "csv", "perfetto"].map(|format| json!({"selection": selection, "format": format})));
        for event in &self.references {
            bodies.push(json!({"event": event}));
            bodies.push(json!({"event": event, "limit": 1}));
            bodies.push(json!({"event": event, "other_event": self.references[1]}));
            bodies.push(json!({"event": event, "other_event": self.references[1], "proof": true}));
        }
        bodies.into_iter().map(|body| ("", body)).collect()
    }
}

#[tokio::test]
async fn no_route_discloses_another_site() {
    let sites = TwoSites::start().await;
    let document: Value = sites.cluster.nodes.client().get_json("/v1/openapi.json").await.unwrap();
    for (path, item) in document["paths"].as_object().unwrap().iter().filter(|(path, _)| *path != "/v1/openapi.json") {
        for (method, operation) in item.as_object().unwrap() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let mut is_understood = false;
            for (query, body) in sites.list_requests(&method) {
                let query = if path.ends_with("/plan") { "?bundle_version=255" } else { query };
                let (status, bytes) = sites.send_request(method.clone(), &format!("{path}{query}"), &body).await;
                assert!(status < 429, "{method} {path}{query} {body}: {bytes:?}");
                is_understood |= status != 400;
                let text = match (path.as_str(), status) {
                    ("/v1/export", 200) => sites.describe_bundle(bytes),
                    (EXPORT_PLAN_PATH | QUERY_PLAN_PATH, 200) if body["format"].is_null() => {
                        sites.describe_plan(path, &body).await
                    }
                    // The archive continues with the bundle of `/v1/export`.
                    ("/v1/report", 200) => String::from_utf8_lossy(&bytes).split_once("</html>").unwrap().0.to_owned(),
                    // The entry of a move names both sites.
                    ("/v1/audit", _) => String::from_utf8_lossy(&bytes).replace(r#""site":"depot"}"#, ""),
                    _ => String::from_utf8_lossy(&bytes).into_owned(),
                };
                let marker = MARKERS.iter().find(|marker| text.contains(*marker));
                assert_eq!(marker, None, "{method} {path}{query} {body}: {text}");
            }
            let returns_events = operation["tags"][0] == "investigation";
            assert!(is_understood || !returns_events, "list_requests has no valid request for {method} {path}");
        }
    }
}

#[tokio::test]
async fn user_of_one_site_reads_all_of_its_events_and_the_headers_that_they_cite() {
    let sites = TwoSites::start().await;
    let [root, reply, order, ..] = &sites.references;
    let Value::Object(window) = &sites.selection else { unreachable!() };
    let options = window.iter().map(|(name, value)| format!("--{name} {} ", value.as_str().unwrap()));
    let options = options.collect::<String>() + "--config local.toml";
    sites.cluster.run(&format!("export {options} --output a.cbb")).await.assert_success();
    for options in [&options, "--bundle a.cbb --trust-root cluster/trust-root.json"] {
        let answer = run_query(&sites.cluster, options).await;
        assert_eq!(list_types(&answer["events"]), ["early-stop", "late-stop", "root", "order*", "reply"]);
        assert_eq!(answer["events"][3]["citations"][0]["status"], "unchecked");
        assert_eq!(answer["findings"], json!([]));
        // The watermark that covers the downtime of `leaver` can share a leaf of the log with its events in the depot.
        let is_allowed = |row: &&str| *row == "leaver other_site" && options.starts_with("--bundle");
        let reasons = crate::investigation::list_reasons(&answer);
        assert!(reasons.iter().all(|row| !row.starts_with("leaver") || is_allowed(&row.as_str())), "{answer}");
    }
    for (newest_first, expected_type) in [(false, "early-stop"), (true, "late-stop")] {
        let request = json!({"selection": sites.selection, "urgent": true, "limit": 1, "newest_first": newest_first});
        assert_eq!(list_types(&sites.post_json("/v1/search", request).await["events"]), [expected_type]);
    }
    let ancestors = sites.post_json("/v1/explain", json!({"event": reply})).await["events"].take();
    assert_eq!(list_types(&ancestors), ["root", "order", "reply"]);
    assert_eq!(ancestors[1]["redacted"], true);
    let relation = sites.post_json("/v1/explain", json!({"event": root, "other_event": reply})).await;
    assert_eq!(relation["proven_by_hashes"], true);
    assert_eq!(sites.send_request(Method::POST, "/v1/explain", &json!({"event": order})).await.0, 404);
}

#[tokio::test]
async fn cited_header_of_another_site_names_no_robot_of_its_causes() {
    let sites = TwoSites::start().await;
    let selection = json!({"selection": sites.selection});
    let (_, bundle) = sites.send_request(Method::POST, "/v1/export", &selection).await;
    for text in [
        sites.post_json("/v1/explain", json!({"event": sites.references[1]})).await.to_string(),
        sites.post_json("/v1/query", selection).await.to_string(),
        sites.describe_bundle(bundle),
    ] {
        assert!(text.contains("lift") && !text.contains("crane"), "{text}");
    }
}

#[tokio::test]
async fn findings_and_audit_entries_belong_to_the_site_of_their_time() {
    let TwoSites { cluster, references, .. } = &TwoSites::start().await;
    cluster.run("token create remote --role administrator --site depot --output depot.toml").await.assert_success();
    let config = cbb_api::ClientConfig::load(&cluster.get_path("depot.toml")).unwrap();
    let (address, token) = (get_loopback_address(cluster, 0), config.token.unwrap());
    let (_, text) = send_request(address, Method::GET, "/v1/findings?evidence=true", token.expose_text(), "").await;
    let findings: Value = serde_json::from_str(&text).unwrap();
    let describe = |value: &Value| (value["robot"].as_str().unwrap().to_owned(), value["evidence_base64"].is_string());
    let mut findings = Vec::from_iter(findings["findings"].as_array().unwrap().iter().map(describe));
    findings.sort();
    // Two nodes can each report the first revoked segment that they receive.
    findings.dedup();
    // The evidence of `leaver` could be backlog from `plant`.
    assert_eq!(findings, [("leaver".to_owned(), false), ("lift".to_owned(), true)]);
    assert_eq!(cluster.run("status --format json --config local.toml").await.parse_json()["findings"], json!({}));

    cluster.run(&format!("explain {}", references[4])).await.assert_success();
    for (action, expected_counts) in
        [("explain", [0, 1]), ("finding.read_evidence", [0, 1]), ("robot.move", [3, 3]), ("token.create", [2, 1])]
    {
        for (config, expected_count) in ["local", "depot"].into_iter().zip(expected_counts) {
            let list = cluster.run(&format!("audit --action {action} --format json --config {config}.toml")).await;
            let entries = list.parse_json()["entries"].take();
            let mut details = Vec::from_iter(entries.as_array().unwrap().iter().map(|entry| &entry["details"]));
            // A client repeats a request whose outcome it has not learned, and each attempt is audited.
            details.dedup();
            assert_eq!(details.len(), expected_count, "{action} {config}: {entries}");
        }
    }
}

#[tokio::test]
async fn reading_a_cited_event_is_audited_at_its_site() {
    let (cluster, start) = (TestCluster::start().await, Timestamp::now());
    cluster.run("site create depot").await.assert_success();
    for (robot, site) in [("cart", "plant"), ("gate", "plant"), ("lift", "depot")] {
        cluster.run(&format!("robot enroll {robot} --site {site} --robot-dir {robot}")).await.assert_success();
    }
    let order = record_event(&cluster, "lift", json!({"type": "order", "payload": "secret"})).await;
    record_event(&cluster, "cart", json!({"type": "reply", "citations": [order["token"]]})).await;
    record_event(&cluster, "gate", json!({"type": "open"})).await;
    cluster.run("token create local --role investigator --site plant --output local.toml").await.assert_success();
    cluster.run("token create bob --role auditor --site depot --output bob.toml").await.assert_success();
    let list_entries =
        async || cluster.run("audit --format json --config bob.toml").await.parse_json()["entries"].take();
    let mut expected_count = list_entries().await.as_array().unwrap().len();
    let mut check_audit = async |description: &str, expected_action: Option<&str>| {
        let entries = list_entries().await.as_array().unwrap().clone();
        assert_eq!(entries.len() > expected_count, expected_action.is_some(), "{description}");
        for entry in &entries[std::mem::replace(&mut expected_count, entries.len())..] {
            assert_eq!(
                (entry["action"].as_str(), &entry["details"]),
                (expected_action, &json!({"context_robots": ["lift"]}))
            );
        }
    };

    let selection = crate::robot_session::select_since(start);
    for (command, expected_action) in [
        ("query", Some("query")),
        ("export --output bundle", Some("export")),
        ("query --robot gate", None),
        ("query --config local.toml", None),
    ] {
        cluster.run(&format!("{command} {selection}")).await.assert_success();
        check_audit(command, expected_action).await;
    }
    let body = json!({"selection": {"site": "plant", "from": start.to_string(), "to": Timestamp::now().to_string()}});
    for (route, action) in [("query", "query"), ("timeline", "query"), ("export", "export"), ("report", "export")] {
        let request = cbb_api::Request::post(format!("/v1/{route}"), &body);
        cluster.nodes.client().fetch_bytes(&request).await.unwrap();
        check_audit(route, Some(action)).await;
    }
}
