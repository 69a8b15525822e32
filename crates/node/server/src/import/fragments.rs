//! Carries a batch of import requests of any size in HTTP bodies of bounded size.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cbb_format::Hash;
use cbb_platform::WorkClass;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::protocol::{ImportError, ImportRequest, ImportResponse};
use crate::Node;

/// Precedes a fragment. The encoding is that of the node protocol, and changes with its version.
const HEADER: &[u8] = b"cbb import 5\n";
/// Exceeds the bytes that [`Fragment::encode`] adds to those of the batch.
pub(super) const FRAGMENT_OVERHEAD_BYTES: usize = 128;
/// A node drops the fragments of an incomplete batch after this time without a new fragment.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A node refuses further fragments as unavailable while those of its incomplete batches have this size.
const MAX_BUFFERED_BYTES: usize = 4 << 30;

/// Part `index` of the `count` parts of the encoded batch whose SHA-256 is `digest`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Fragment {
    digest: Hash,
    count: usize,
    index: usize,
    bytes: Bytes,
}

impl Fragment {
    /// Splits the batch of the encoded `requests` into fragments of equal size, which is at most `max_bytes`.
    pub fn split_batch(requests: &[Bytes], max_bytes: usize) -> Vec<Self> {
        let batch = Bytes::from(postcard::to_stdvec(requests).expect("serialization to a Vec cannot fail"));
        let (digest, count) = (cbb_crypto::sha256(&[&batch]), batch.len().div_ceil(max_bytes));
        let get_offset = |index: usize| index * batch.len() / count;
        let get_bytes = |index| batch.slice(get_offset(index)..get_offset(index + 1));
        (0..count).map(|index| Self { digest, count, index, bytes: get_bytes(index) }).collect()
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, HEADER.to_vec()).expect("serialization to a Vec cannot fail").into()
    }

    fn decode(body: &[u8]) -> Option<Self> {
        let fragment: Self = postcard::from_bytes(body.strip_prefix(HEADER)?).ok()?;
        (fragment.index < fragment.count).then_some(fragment)
    }
}

/// The body of the HTTP response to a fragment.
#[derive(Serialize, Deserialize)]
pub enum FragmentReply {
    /// The node lacks the fragment with `index`.
    Incomplete { index: usize },
    /// The node has run the batch. `max_body_bytes` is its `http.limits.request_bytes`.
    Complete { responses: Vec<ImportResponse>, max_body_bytes: usize },
}

impl FragmentReply {
    /// Returns the body of an HTTP response.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("serialization to a Vec cannot fail")
    }
}

/// What a node has of a batch after it has received a fragment.
pub enum AssembledBatch {
    /// The node lacks the fragment with `index`.
    Incomplete {
        index: usize,
    },
    Complete(Vec<ImportRequest>),
}

struct PartialBatch {
    fragments: BTreeMap<usize, Bytes>,
    expires_at: Instant,
}

/// The incomplete batches of one node, by digest and fragment count.
#[derive(Clone, Default)]
pub struct FragmentAssembler(Arc<Mutex<BTreeMap<(Hash, usize), PartialBatch>>>);

impl FragmentAssembler {
    /// Stores the fragment in `body`, and returns the requests of its batch once `node` has every fragment.
    pub async fn add_fragment(&self, node: &Node, body: &[u8]) -> Result<AssembledBatch, ImportError> {
        let create_error = || ImportError::Invalid("the body is not from `cbb node import` of this release".to_owned());
        let Fragment { digest, count, index, bytes } = Fragment::decode(body).ok_or_else(create_error)?;
        let (key, mut fragments) = ((digest, count), BTreeMap::from([(index, bytes)]));
        if count > 1 {
            let mut batches = self.0.lock();
            let buffered_bytes = batches.values().flat_map(|batch| batch.fragments.values()).map(Bytes::len);
            if buffered_bytes.sum::<usize>() >= MAX_BUFFERED_BYTES {
                let cause = format!("the incomplete requests of imports exceed {MAX_BUFFERED_BYTES} bytes");
                return Err(ImportError::Unavailable(cause));
            }
            match batches.remove(&key) {
                Some(mut batch) => fragments.append(&mut batch.fragments),
                None => node.tasks.spawn(self.clone().remove_when_idle(key)),
            }
            // A load balancer can spread the fragments over nodes. With a fixed order, none might ever get all.
            let start = (node.platform.generate_random::<u64>() % count as u64) as usize;
            if let Some(index) = (start..count).chain(0..start).find(|index| !fragments.contains_key(index)) {
                batches.insert(key, PartialBatch { fragments, expires_at: Instant::now() + IDLE_TIMEOUT });
                return Ok(AssembledBatch::Incomplete { index });
            }
        }
        let decode = move || {
            let batch = Vec::from_iter(fragments.into_values()).concat();
            let requests: Vec<&[u8]> = postcard::from_bytes(&batch).ok()?;
            requests.into_iter().map(|request| postcard::from_bytes(request).ok()).collect::<Option<_>>()
        };
        let requests = node.platform.run_blocking(WorkClass::Repair, decode).await;
        requests.map(AssembledBatch::Complete).ok_or_else(create_error)
    }

    async fn remove_when_idle(self, key: (Hash, usize)) {
        let get_expiry_time = || self.0.lock().get(&key).map(|batch| batch.expires_at);
        while let Some(expires_at) = get_expiry_time() {
            tokio::time::sleep_until(expires_at).await;
            self.0.lock().retain(|_, batch| batch.expires_at > Instant::now());
        }
    }
}
