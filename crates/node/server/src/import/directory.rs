//! Imports a copy of a node's data directory over the HTTP API.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use cbb_api::Client;
use cbb_archive::{Backend, attach_read_only_tier};
use cbb_consensus::{read_control_states, read_superseded_state};
use cbb_control_state::ControlState;
use cbb_platform::{Platform, WorkClass};
use cbb_storage::{DamageKind, Store, StoreConfig, StreamStatus};

use super::disk_owner::{infer_disk_owner, read_disk_owner};
use super::http_channel::HttpChannel;
use super::protocol::{ImportChannel, ImportError, ImportRequest};
use super::sender::{ImportReport, Sender, list_robot_streams};
use crate::audit::{AUDIT_DIRECTORY_NAME, parse_chain_file_name};

/// Returns the paths in `directory`, or none if it is missing.
pub(super) async fn list_paths(platform: &Platform, directory: &Path) -> Result<Vec<PathBuf>, ImportError> {
    let (file_system, path) = (platform.file_system.clone(), directory.to_owned());
    match platform.run_blocking(WorkClass::Disk, move || file_system.list_directory(&path)).await {
        Ok(names) => Ok(names.iter().filter(|name| !name.ends_with(".tmp")).map(|name| directory.join(name)).collect()),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(ImportError::Disk(format!("{}: {error}", directory.display()))),
    }
}

/// Returns every state that has used `directory`, and the cause for each one that cannot be read.
async fn read_states(platform: &Platform, directory: &Path) -> Result<(Vec<ControlState>, Vec<String>), ImportError> {
    let mut results = Vec::new();
    for path in list_paths(platform, directory).await? {
        // A restore renames the directory to `control.before-restore-TIME`.
        if path.file_stem().is_some_and(|stem| stem == "control") {
            results.extend(read_control_states(platform, &path).await);
        }
    }
    for path in list_paths(platform, &directory.join("superseded")).await? {
        results.push(read_superseded_state(platform, &path).await);
    }
    let causes = results.iter().filter_map(|result| Some(result.as_ref().err()?.to_string())).collect();
    Ok((results.into_iter().flatten().collect(), causes))
}

/// Returns a name that is equal for all copies of one directory. Repeating an interrupted import therefore completes
/// that import.
fn derive_import_name(states: &[&ControlState], streams: &[StreamStatus]) -> String {
    let versions = Vec::from_iter(states.iter().map(|state| state.version));
    let ranges = Vec::from_iter(streams.iter().map(|stream| (stream.key, &stream.ranges)));
    let bytes = postcard::to_stdvec(&(versions, ranges)).expect("serialization to a Vec cannot fail");
    format!("disk-{}", hex::encode(&cbb_crypto::sha256(&[&bytes]).0[..6]))
}

/// Sends each chain of the audit log in `directory`. Returns the cause for each one that was not saved completely.
async fn send_audit_chains(
    platform: &Platform,
    directory: &Path,
    channel: &HttpChannel,
) -> Result<Vec<String>, ImportError> {
    let mut omissions = Vec::new();
    for path in list_paths(platform, &directory.join(AUDIT_DIRECTORY_NAME)).await? {
        let Some(chain) = path.file_name().and_then(|name| parse_chain_file_name(name.to_str()?)) else { continue };
        let file_system = platform.file_system.clone();
        match platform.run_blocking(WorkClass::Disk, move || file_system.salvage_file(&path)).await {
            Ok((bytes, _)) => {
                let request = ImportRequest::SaveAuditChain { chain, bytes: bytes.into() };
                omissions.extend(channel.send_request(request).await?.refused_changes);
            }
            Err(error) => omissions.push(format!("audit chain {chain}: {error}")),
        }
    }
    Ok(omissions)
}

/// Verifies and saves what `directory` holds. It changes no file. `cold_backend` has the objects of `directory/cold`.
pub async fn import_directory(
    platform: &Platform,
    directory: &Path,
    cold_backend: Backend,
    client: &Client,
    report_progress: impl FnMut(&ImportReport),
) -> Result<ImportReport, ImportError> {
    let (states, state_errors) = read_states(platform, directory).await?;
    let store = Store::open_read_only(platform, StoreConfig::new(directory.join("store"))).await;
    let store = store.map_err(|error| ImportError::Disk(error.to_string()))?;
    let states = Vec::from_iter(&states);
    let streams = list_robot_streams(&store, &states);
    if states.is_empty() && streams.is_empty() {
        return Err(state_errors
            .into_iter()
            .next()
            .map_or(ImportError::NoNodeDirectory(directory.to_owned()), ImportError::Disk));
    }

    let channel = Arc::new(HttpChannel::open(client.clone(), derive_import_name(&states, &streams)).await?);
    let object_channel = channel.clone();
    let _cold_tier = attach_read_only_tier(&store, cold_backend, move |object, range| {
        let channel = object_channel.clone();
        Box::pin(async move {
            let response = channel.send_request(ImportRequest::ReadObject { object, range }).await;
            response.map_err(|error| error.to_string())?.object_bytes.ok_or("the response has no bytes")?
        })
    });
    let owner = match read_disk_owner(platform, directory).await {
        None => infer_disk_owner(platform, directory, &states).await,
        owner => owner,
    };
    let mut sender = Sender::new(&*channel, &store);
    sender.report.omissions = state_errors;
    let mut damage_reports = store.take_damage_reports();
    while let Ok(damage) = damage_reports.try_recv() {
        if !matches!(damage.kind, DamageKind::Index | DamageKind::Manifest) {
            sender.report.omissions.push(format!("{} is damaged: {}", damage.path, damage.reason));
        }
    }
    sender.send_states(&states, owner.map(|owner| owner.node), &streams).await?;
    sender.send_streams(&streams, report_progress).await?;
    // An audit chain that is damaged hides no event, so the disk still ends the wait for its records.
    let audit_omissions = send_audit_chains(platform, directory, &channel).await?;
    let mut report = sender.finish(owner).await?;
    report.omissions.extend(audit_omissions);
    Ok(report)
}

#[cfg(test)]
mod tests {
    use cbb_format::NodeId;

    use super::*;

    #[tokio::test]
    async fn infers_the_owner_of_each_directory_of_the_last_release() {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../cbb/tests/fixtures/version-3/cluster");
        for id in 1..=3 {
            let (platform, directory) = (Platform::system(), fixture.join(format!("node-{id}/data")));
            assert_eq!(read_disk_owner(&platform, &directory).await, None);
            let (states, _) = read_states(&platform, &directory).await.unwrap();
            let owner = infer_disk_owner(&platform, &directory, &Vec::from_iter(&states)).await;
            assert_eq!(owner.map(|owner| (owner.node, owner.since)), Some((NodeId(id), 0)));
        }
    }
}
