//! `cbb demo`.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use cbb_api::access::{CreateApiToken, CreatedTokens, Role, TOKENS_PATH};
use cbb_api::cases::{CASES_PATH, CaseInfo, CaseList, CreateTrigger, CreatedTrigger, TRIGGERS_PATH};
use cbb_api::log::{LOG_PATH, LogChange, LogStatus, WitnessInfo};
use cbb_api::query::{
    EXPORT_PATH, EventRow, ExportRequest, QUERY_PATH, QueryFormat, QueryRequest, QueryResponse, ResultSummary,
};
use cbb_api::{Client, Request};
use cbb_cluster::{ClusterOptions, LocalCluster};
use cbb_evidence::{DecodeOptions, Threads, TrustRoot, VerifiedBundle, VerifyError, verify_bundle};
use cbb_fleet_simulator::{Incident, Warehouse};
use cbb_witness::{Witness, WitnessDirectory, WitnessKind, serve_witness};
use tokio::net::TcpListener;

use crate::context::CommandContext;
use crate::exit::{CommandResult, ExitStatus};
use crate::output::print_table;

const WITNESS_NAME: &str = "insurer.example/witness";
const TRIGGER_NAME: &str = "crash";
const CASE_TIMEOUT: Duration = Duration::from_secs(120);
const CASE_POLL_INTERVAL: Duration = Duration::from_millis(200);
const TOKEN_LIFETIME_SECONDS: u64 = 24 * 3600;

/// Stage a collision in a simulated warehouse on three local nodes, and investigate it
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  cbb demo\n  cbb demo --data-dir /tmp/cbb-demo --exit")]
pub struct Arguments {
    /// Keep the cluster and the bundle in this directory [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Stop everything afterwards instead of serving the web page
    #[arg(long)]
    exit: bool,
}

pub async fn run(arguments: Arguments, _: &CommandContext) -> CommandResult {
    let termination = super::agent::listen_for_termination()?;
    let temporary_directory;
    let directory = match &arguments.data_dir {
        Some(directory) => directory,
        None => {
            temporary_directory = tempfile::Builder::new()
                .prefix("cbb-demo-")
                .tempdir()
                .context("cannot create a temporary directory")?;
            temporary_directory.path()
        }
    };
    println!("1. Starting three nodes and an insurer's witness in {}", directory.display());
    let mut options = ClusterOptions::new(std::env::current_exe()?, directory);
    options.node_settings = "archive.mirror.directory = '../mirror'".parse()?;
    let cluster = LocalCluster::start(options).await?;
    let outcome = tokio::select! {
        outcome = run_demo(&cluster, arguments.exit) => outcome,
        () = termination => Ok(()),
    };
    cluster.stop().await?;
    outcome.map(|()| ExitStatus::Success)
}

async fn run_demo(cluster: &LocalCluster, should_exit: bool) -> anyhow::Result<()> {
    let client = cluster.client();
    start_witness(cluster).await?;
    create_trigger(cluster).await?;
    let warehouse = Warehouse::start(client).await?;
    let Incident { selection, offline_robot, .. } = &warehouse.incident;
    let zone = &selection.zones[0];
    println!(
        "\n2. {} machines have recorded 80 s of work. A cart and a forklift collided at {zone}.",
        warehouse.get_robot_count()
    );

    let (from, to) = (format_time_of_day(&selection.from), format_time_of_day(&selection.to));
    println!("\n3. What happened at {zone} between {from} and {to} UTC?");
    let answer = fetch_answer(client, &warehouse.incident).await?;
    print_orders(&answer, &warehouse.incident)?;
    println!("Wall clocks put the brake before the forklift's move that caused it. Citations prove the true order.\n");
    print_coverage(&answer.summary);
    let incomplete_robots = answer.summary.incomplete.iter().map(|row| &row.robot);
    ensure!(incomplete_robots.clone().eq([offline_robot]), "expected only {offline_robot} to be incomplete");

    println!("\n4. {offline_robot} reconnects and uploads its backlog. The same question again:");
    warehouse.reconnect_offline_robot().await?;
    let answer = fetch_answer(client, &warehouse.incident).await?;
    print_orders(&answer, &warehouse.incident)?;
    print_coverage(&answer.summary);
    ensure!(answer.summary.covered.contains(offline_robot), "expected {offline_robot} to be covered");

    let bundle_path = export_and_verify(cluster, &warehouse.incident).await?;
    let case = wait_for_case(cluster, &selection.site).await?;
    print_case(&case);
    if !should_exit {
        let link = create_page_link(cluster, &selection.site).await?;
        println!("\n8. Investigate it yourself. This link signs you in:\n\n  {link}");
        print_next_steps(cluster, &warehouse.incident, &bundle_path);
        warehouse.keep_driving().await?;
    }
    Ok(())
}

/// Runs a witness until the process exits, and makes the trust root require it.
async fn start_witness(cluster: &LocalCluster) -> anyhow::Result<()> {
    let (client, trust_root_path) = (cluster.client(), cluster.get_trust_root_path());
    let directory = WitnessDirectory::create(
        &cbb_platform::Platform::system(),
        &cluster.directory().join("witness"),
        WITNESS_NAME,
    )?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let witness = WitnessInfo {
        key: directory.get_signer().verifier_key().clone().with_leaf_reading(true).to_string(),
        url: format!("http://{}", listener.local_addr()?),
    };
    let _: LogStatus = client.post_json(LOG_PATH, &LogChange::AddWitness(witness)).await?;
    let trust_root = client.fetch_bytes(&Request::get("/v1/trust-root")).await?;
    std::fs::write(&trust_root_path, &trust_root)
        .with_context(|| format!("cannot write {}", trust_root_path.display()))?;
    let log_keys = TrustRoot::from_json(&trust_root)?.log.log_keys;
    tokio::spawn(serve_witness(listener, Witness::new(directory, log_keys, WitnessKind::ReadsLeaves)?));
    Ok(())
}

/// Creates the trigger on collisions, and the directory in which its cases are saved.
async fn create_trigger(cluster: &LocalCluster) -> anyhow::Result<()> {
    let mirror = cluster.directory().join("mirror");
    std::fs::create_dir_all(&mirror).with_context(|| format!("cannot create {}", mirror.display()))?;
    let request = CreateTrigger {
        name: TRIGGER_NAME.to_owned(),
        types: vec!["collision".to_owned()],
        before_seconds: 20.0,
        after_seconds: 10.0,
        ..CreateTrigger::default()
    };
    cluster.client().post_json::<CreatedTrigger>(TRIGGERS_PATH, &request).await?;
    Ok(())
}

/// Returns the case of `site` once its complete bundle is saved. A cluster that the demo has not created has no mirror.
async fn wait_for_case(cluster: &LocalCluster, site: &str) -> anyhow::Result<CaseInfo> {
    let (client, has_mirror) = (cluster.client(), cluster.get_node_config(0).archive.has_mirror());
    let request = Request::get(CASES_PATH).with_parameter("site", Some(site));
    let poll = async {
        loop {
            let CaseList { cases } = client.fetch_json(&request).await?;
            if let Some(case) = cases.into_iter().find(|case| case.complete && (case.bundle_saved || !has_mirror)) {
                return Ok(case);
            }
            tokio::time::sleep(CASE_POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(CASE_TIMEOUT, poll).await.with_context(|| format!("no case was saved in {CASE_TIMEOUT:?}"))?
}

fn print_case(case: &CaseInfo) {
    println!("\n7. Meanwhile the trigger {TRIGGER_NAME} has opened the case {} by itself.", case.name);
    let event_count = case.coverage.as_ref().map_or(0, |coverage| coverage.event_count);
    let saving = if case.bundle_saved { ", and has saved their encrypted bundle outside the nodes" } else { "" };
    println!("It holds {event_count} events{saving}.");
}

async fn fetch_answer(client: &Client, incident: &Incident) -> anyhow::Result<QueryResponse> {
    let request = QueryRequest::new(incident.selection.clone(), QueryFormat::Json);
    Ok(client.post_json(QUERY_PATH, &request).await?)
}

/// Returns `14:02:10.300` of an RFC 3339 time.
fn format_time_of_day(time: &str) -> &str {
    time.get(11..23).unwrap_or(time)
}

/// Prints the incident's events in the answer's order, beside their order by wall clock.
fn print_orders(answer: &QueryResponse, incident: &Incident) -> std::io::Result<()> {
    let events: Vec<&EventRow> =
        answer.events.iter().filter(|event| incident.event_types.contains(&event.event_type.as_str())).collect();
    let mut events_by_wall_time = events.clone();
    events_by_wall_time.sort_by_key(|event| &event.wall_time);
    let describe_event =
        |time: &str, event: &EventRow| format!("{} {} {}", format_time_of_day(time), event.robot, event.event_type);
    let create_row = |(event, by_wall_time): (&&EventRow, &EventRow)| {
        [describe_event(&event.earliest, event), describe_event(&by_wall_time.wall_time, by_wall_time)]
    };
    println!("{} events; these are the decisions among them:\n", answer.events.len());
    print_table(
        ["TRUE ORDER", "ORDER BY THE ROBOTS' WALL CLOCKS"],
        events.iter().zip(events_by_wall_time).map(create_row),
    )?;
    println!();
    Ok(())
}

fn print_coverage(summary: &ResultSummary) {
    println!("Covered: {} robots. Incomplete: {}.", summary.covered.len(), summary.incomplete.len());
    for row in &summary.incomplete {
        let (from, to, zone) =
            (format_time_of_day(&row.from), format_time_of_day(&row.to), row.last_zone.as_deref().unwrap_or("no zone"));
        println!("{} is incomplete ({}) from {from} to {to}; it was last seen in {zone}.", row.robot, row.reason);
    }
}

/// Writes the bundle and a damaged copy, verifies both, and returns the bundle's path.
async fn export_and_verify(cluster: &LocalCluster, incident: &Incident) -> anyhow::Result<PathBuf> {
    let request = Request::post(EXPORT_PATH, &ExportRequest::new(incident.selection.clone()));
    let mut bundle = cluster.client().fetch_bytes(&request).await?.to_vec();
    let trust_root = TrustRoot::from_json(&std::fs::read(cluster.get_trust_root_path())?)?;
    let write_and_verify = |path: &Path, bytes: &[u8]| -> anyhow::Result<Result<VerifiedBundle, VerifyError>> {
        std::fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
        Ok(verify_bundle(std::fs::read(path)?.into(), &trust_root, DecodeOptions::default(), &Threads::new()))
    };
    let bundle_path = cluster.directory().join("collision.cbb");
    let verified = write_and_verify(&bundle_path, &bundle)?.context("the exported bundle does not verify")?;
    println!("\n5. Exported {} ({} bytes).", bundle_path.display(), bundle.len());
    println!("Verified offline against the trust root: all {} events are authentic.", verified.answer.len());

    ensure!(
        verified.ranges.iter().all(|range| range.witnessed_before.is_some()),
        "expected every range to be witnessed"
    );
    println!("{WITNESS_NAME} has cosigned all of it, so not even the operator can rewrite it.");

    let offset = bundle.len() / 2;
    bundle[offset] ^= 1;
    let error = write_and_verify(&cluster.directory().join("tampered.cbb"), &bundle)?
        .err()
        .context("a changed bundle passed verification")?;
    println!("\n6. tampered.cbb, a copy with byte {offset} changed, fails verification: {error}");
    Ok(bundle_path)
}

/// Returns the address of the web page, with a new investigator's token in its fragment.
async fn create_page_link(cluster: &LocalCluster, site: &str) -> anyhow::Result<String> {
    let request = CreateApiToken {
        name: "demo".to_owned(),
        role: Role::Investigator,
        sites: Default::default(),
        lifetime_seconds: TOKEN_LIFETIME_SECONDS,
    };
    let CreatedTokens { tokens, .. } = cluster.client().post_json(TOKENS_PATH, &request).await?;
    let address = cluster.get_node_config(0).http.loopback_address.context("node 0 has no http.loopback_address")?;
    Ok(format!("http://{address}/#/?site={site}&token={}", tokens[0].token.expose_text()))
}

fn print_next_steps(cluster: &LocalCluster, incident: &Incident, bundle_path: &Path) {
    let selection = &incident.selection;
    println!("\nIn another terminal:\n  export CBB_CONFIG={}", cluster.get_client_config_path().display());
    println!(
        "  cbb query --site {} --zone {} --from {} --to {}",
        selection.site, selection.zones[0], selection.from, selection.to
    );
    println!("  cbb case list");
    println!("  cbb explain {}", incident.reaction);
    println!("  cbb verify {} --trust-root {}", bundle_path.display(), cluster.get_trust_root_path().display());
    println!("\nPress Ctrl-C to stop.");
}
