//! The replica's side of a part: it encodes and signs one section.

use bytes::Bytes;
use cbb_evidence::PartSection;
use cbb_format::{Hash, PublicKey};
use cbb_platform::WorkClass;
use cbb_protocol::{Rpc, TrafficClass};
use serde::{Deserialize, Serialize};

use crate::replica::service::Service;
use crate::rpc::service_error::ServiceError;

/// Asks for one part section, which comes as the attachment.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EncodeSection {
    pub(crate) id: Hash,
    pub(crate) section: PartSection,
    /// The recorder key of the plan's manifest.
    pub(crate) signer: PublicKey,
    pub(crate) user: u64,
    /// What the node that serves the part knows to have expired of the chain.
    pub(crate) expiry_set: cbb_expiry::ExpirySet,
}

impl Rpc for EncodeSection {
    const METHOD: &'static str = "query.encode_section";
    const TRAFFIC_CLASS: TrafficClass = TrafficClass::QueryData;
    type Response = Result<(), String>;
}

impl Service {
    pub(crate) async fn encode_section(&self, request: EncodeSection) -> Result<((), Bytes), ServiceError> {
        let EncodeSection { id, section, signer, user, expiry_set } = request;
        let selection = [section.get_sequences()].into_iter().collect();
        let records = self.store.read_selected_records(&section.stream, selection, usize::MAX).await?.records;
        let state = self.control.get_state();
        let encode = move || {
            let key = state.transparency.settings.derive_recorder_key();
            (key.get_public_key() == signer).then_some(()).ok_or(ServiceError::OtherRecorderKey)?;
            let records = expiry_set.filter_records(records, state.fleet.get_digest_secret())?;
            Ok(((), section.encode(id, &records, &key)?))
        };
        self.platform.with_flow(user).run_blocking(WorkClass::Query, encode).await
    }
}
