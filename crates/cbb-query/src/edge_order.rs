//! Reads the citation index of a whole site around a window, to order an answer without `hlc`.

use cbb_evidence::{IndexedEdge, Selection};
use cbb_format::{ChainId, SequenceSet, StreamKey};
use cbb_protocol::{MeshLane, Rpc};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::QueryError;
use crate::loader::Loader;
use crate::messages::Scope;
use crate::plan::Session;
use crate::service::{Service, ServiceError};

const MAX_CONCURRENT_STREAMS: usize = 16;

/// Asks for all citations of some entries of each stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadAllEdges(Vec<(StreamKey, SequenceSet)>);

type ChainEdges = Vec<(ChainId, Vec<IndexedEdge>)>;

impl Rpc for ReadAllEdges {
    const METHOD: &'static str = "query.read_all_edges";
    const LANE: MeshLane = MeshLane::Query;
    type Response = Result<ChainEdges, String>;
}

impl Service {
    pub(crate) async fn read_all_edges(&self, request: ReadAllEdges) -> Result<ChainEdges, ServiceError> {
        let read_stream = |(stream, sequences): (StreamKey, SequenceSet)| async move {
            let mut edges = Vec::new();
            for &range in sequences.get_ranges() {
                for record in self.store.read_metadata(&stream, range, usize::MAX).await?.records {
                    let first = record.summary.range.sequences.first;
                    let citations = record.iter_citation_digests();
                    edges.extend(
                        citations.map(|it| (first + u64::from(it.entry_index), it.chain_prefix, it.target_sequence)),
                    );
                }
            }
            Ok((stream.chain, edges))
        };
        futures::stream::iter(request.0).map(read_stream).buffered(MAX_CONCURRENT_STREAMS).try_collect().await
    }
}

impl Session {
    /// Returns the citations of every robot of the site of `selection`, in its window.
    pub(crate) async fn read_site_edges(&self, selection: &Selection) -> Result<ChainEdges, QueryError> {
        let selection = Selection::new(&selection.site, selection.from, selection.to);
        let site = self.resolve_selection(&selection).await?;
        let scope = Scope { max_entry_count: u64::MAX, ..Loader::new(self, site, selection.clone()).scope };
        let plans = self.plan_reads(&scope, self.list_window_needs(site, &selection)).await?;
        let mut reads = Vec::new();
        for plan in plans {
            reads.extend(
                plan.portions.into_iter().map(|(stream, portion)| (plan.robot.clone(), (stream, portion.sequences))),
            );
        }
        let calls = self.group_by_shard(reads).into_iter().map(|(shard, reads)| async move {
            self.call_any_replica(shard, &ReadAllEdges(reads.into_iter().map(|(_, read)| read).collect())).await
        });
        let replies: Option<Vec<_>> = join_all(Vec::from_iter(calls)).await.into_iter().collect();
        self.timer.end_phase("edges");
        let replies = replies.ok_or_else(|| QueryError::Interrupted("no replica served a shard's edges".into()))?;
        Ok(replies.into_iter().flatten().collect())
    }
}
