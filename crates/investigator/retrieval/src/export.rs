//! Assembles a bundle from its sections.

use bytes::Bytes;
use cbb_api::parts::{EXPORT_PLAN_PATH, Frame, MANIFEST_PATH, ManifestRequest, SectionReceipt, encode_request};
use cbb_api::query::ExportRequest;
use cbb_api::{ApiError, Client, Request, Response};
use cbb_evidence::BundleWriter;
use futures::{StreamExt, TryStreamExt, stream};

use crate::frames::{Frames, create_error, merge_frames, prepare_retry};

/// Returns the same response as `POST /v1/export`, with a body that comes from all replicas at once.
pub async fn start_export(client: &Client, request: &ExportRequest) -> Result<Response, ApiError> {
    let plan = client.send_request(&Request::post(EXPORT_PLAN_PATH, request)).await?;
    Ok(plan.map_body(|plan| {
        let (client, endpoint) = (client.clone(), plan.endpoint().to_owned());
        let frames = merge_frames(client.clone(), plan);
        let assembler = Assembler { client, endpoint, frames, receipts: Vec::new(), last_frames: Vec::new() };
        let rest = stream::try_unfold(Some(assembler), |assembler| async move {
            let Some(mut assembler) = assembler else {
                return Ok::<_, ApiError>(None);
            };
            Ok(Some(match assembler.read_robot_section().await? {
                Some(section) => (section, Some(assembler)),
                None => (assembler.finish().await?, None),
            }))
        });
        stream::iter([Ok(BundleWriter::new().start())]).chain(rest)
    }))
}

/// Returns the whole bundle, and starts again if the node that plans it fails.
pub async fn fetch_bundle(client: &Client, request: &ExportRequest) -> Result<Bytes, ApiError> {
    client.retry_if_interrupted(|| async { start_export(client, request).await?.read_to_end().await }).await
}

struct Assembler {
    client: Client,
    endpoint: String,
    frames: Frames,
    /// In the order of the file.
    receipts: Vec<SectionReceipt>,
    /// Those that follow the robots' sections in the file.
    last_frames: Vec<(Frame, Bytes)>,
}

impl Assembler {
    async fn read_robot_section(&mut self) -> Result<Option<Bytes>, ApiError> {
        while let Some((frame, attachment)) = self.frames.try_next().await? {
            if let Frame::Section(receipt) = frame {
                self.receipts.push(receipt);
                return Ok(Some(attachment));
            }
            self.last_frames.push((frame, attachment));
        }
        Ok(None)
    }

    /// Returns the registry, the proofs and the manifest.
    async fn finish(self) -> Result<Bytes, ApiError> {
        let Self { client, endpoint, mut receipts, last_frames, .. } = self;
        let [(Frame::Registry(first), registry), (Frame::Proofs(second), proofs), last] = &last_frames[..] else {
            return Err(create_error(&endpoint, "the plan lacks its registry or its proofs"));
        };
        receipts.extend([*first, *second]);
        let manifest = match last {
            (Frame::Manifest, manifest) => manifest.clone(),
            (_, ticket) => {
                let request = encode_request(MANIFEST_PATH, &ManifestRequest { ticket: ticket.clone(), receipts });
                fetch_manifest(&client, &request).await?
            }
        };
        Ok([&registry[..], proofs, &manifest].concat().into())
    }
}

async fn fetch_manifest(client: &Client, request: &Request) -> Result<Bytes, ApiError> {
    let mut retry_count = 0;
    loop {
        match client.fetch_bytes(request).await {
            Ok(manifest) => return Ok(manifest),
            Err(error) => prepare_retry(client, error, retry_count).await?,
        }
        retry_count += 1;
    }
}
