//! Checks whether the cluster still has given entries, without reading them.

use cbb_evidence::CitedEntry;
use cbb_format::Token;

use crate::reading::targets::TargetStatus;
use crate::{QueryError, ScopedEngine};

impl ScopedEngine {
    /// Whether a replica has the entry of each of `tokens`. It fails if too few replicas answer to tell.
    pub async fn has_entries(&self, tokens: &[Token]) -> Result<bool, QueryError> {
        let session = self.start_lookup_session().await;
        let secret = session.state.fleet.get_digest_secret();
        let mut entries = Vec::from_iter(tokens.iter().map(|token| CitedEntry::new(token, secret)));
        entries.sort_unstable();
        entries.dedup();
        let statuses = session.shards.check_targets(&entries, &[]).await?;
        if statuses.contains(&TargetStatus::Unknown) {
            return Err(QueryError::Unavailable("too few replicas answered to confirm the saved entries".into()));
        }
        Ok(statuses.iter().all(|status| *status == TargetStatus::Confirmed))
    }
}
