//! The production witness, which reads the log's leaves, on its own machine.

use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use cbb_control_state::{Command, ControlState, LogSettingsChange, TransparencyCommand};
use cbb_format::PublicKey;
use cbb_platform::Platform;
use cbb_server::InjectedHttpClient;
use cbb_transparency::{HttpClient, HttpResponse};
use cbb_witness::{Witness, WitnessDirectory, WitnessKind};
use parking_lot::Mutex;

use crate::network::Link;

const DIRECTORY: &str = "/witness";

/// Clones share the witness.
#[derive(Clone)]
pub struct SimulatedWitness {
    platform: Platform,
    process: Arc<Mutex<Option<Witness>>>,
}

impl SimulatedWitness {
    /// Starts a witness on `platform`, and adds it to `state`.
    pub fn start(platform: Platform, state: &mut ControlState) -> Self {
        let directory =
            WitnessDirectory::create(&platform, Path::new(DIRECTORY), "insurer").expect("the disk is empty");
        let key = directory.get_signer().verifier_key().clone().with_leaf_reading(true);
        let change = LogSettingsChange::SetWitness(cbb_control_state::Witness { key, url: "http://witness".into() });
        state.apply(Command::Transparency(TransparencyCommand::Configure(change))).expect("the witness is valid");
        let witness = Self { platform, process: Arc::default() };
        witness.restart(state);
        witness
    }

    /// Starts the witness again from its directory, with the trust root of `state`.
    pub fn restart(&self, state: &ControlState) {
        let mut process = self.process.lock();
        drop(process.take());
        let log_keys = state.transparency.settings.build_policy().log_keys;
        let directory = WitnessDirectory::open(&self.platform, Path::new(DIRECTORY));
        let witness = directory.and_then(|directory| Witness::new(directory, log_keys, WitnessKind::ReadsLeaves));
        *process = Some(witness.expect("the disk has no fault"));
    }

    /// Returns the client of the node at the other end of `link`.
    pub fn create_client(&self, link: Link) -> InjectedHttpClient {
        InjectedHttpClient(Arc::new(WitnessClient { witness: self.clone(), link }))
    }
}

struct WitnessClient {
    witness: SimulatedWitness,
    link: Link,
}

#[async_trait]
impl HttpClient for WitnessClient {
    async fn post_bytes(&self, url: &str, _content_type: &str, body: Vec<u8>) -> Result<HttpResponse, String> {
        let path = url.rsplit('/').next().unwrap_or_default();
        let handle = async { self.witness.process.lock().as_ref().expect("it has started").handle_post(path, &body) };
        let reply = self.link.call(handle).await.map_err(|error| error.to_string())?;
        Ok(HttpResponse { status: reply.status, body: reply.body })
    }

    async fn post_confidential(
        &self,
        url: &str,
        _server_key: PublicKey,
        body: Vec<u8>,
    ) -> Result<HttpResponse, String> {
        self.post_bytes(url, "application/octet-stream", body).await
    }
}
