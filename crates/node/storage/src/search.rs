//! Ordered traversal of one stream's blocks, in memory and in all indexes.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::ops::ControlFlow;
use std::sync::Arc;

use cbb_format::{SequenceRange, StreamKey, Summary};

use crate::block::Block;
use crate::catalog::Catalog;
use crate::directory::FileId;
use crate::disk::Disk;
use crate::error::ReadError;
use crate::index::{Entry, Page, PageKey, Target, TimeBounds, read_page};
use crate::ranges::Layer;

/// The most cold pages that one attempt at a search asks for.
const MAX_MISSING_PAGES: usize = 64;

/// The cold pages that were fetched for one search, which the cache might evict before it ends.
pub(crate) type PinnedPages = HashMap<PageKey, Page>;

/// An entry of an index or of an unindexed bulk file, or a block of the memtable.
#[derive(Debug, Clone)]
pub(crate) enum Node {
    Stored(Page, usize),
    Memory(Arc<Block>),
}

impl Node {
    pub fn get_entry(&self) -> Option<&Entry> {
        match self {
            Self::Stored(page, index) => Some(&page[*index]),
            Self::Memory(_) => None,
        }
    }

    #[inline]
    pub fn get_summary(&self) -> &Summary {
        match self {
            Self::Stored(page, index) => &page[*index].summary,
            Self::Memory(block) => &block.summary,
        }
    }

    pub fn get_sequences(&self) -> SequenceRange {
        self.get_summary().range.sequences
    }

    pub fn get_times(&self) -> TimeBounds {
        match self {
            Self::Stored(page, index) => page[*index].times,
            Self::Memory(block) => TimeBounds::new(&block.summary),
        }
    }

    /// Returns the layer, unless the node may span several.
    pub fn get_layer(&self) -> Option<Layer> {
        match self {
            Self::Stored(page, index) => page[*index].get_layer(),
            Self::Memory(block) => Some(block.layer),
        }
    }

    /// Whether the node may have blocks of `branch`. `None` stands for any branch.
    pub fn matches_branch(&self, branch: Option<u32>) -> bool {
        (branch.zip(self.get_layer())).is_none_or(|(branch, layer)| layer.branch == branch)
    }
}

/// The durable blocks of one stream at one moment.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub stream: StreamKey,
    pub catalog: Arc<Catalog>,
    /// The blocks that are in no index yet.
    pub recent: Vec<Node>,
    /// The branches that hold a record.
    pub branches: smallvec::SmallVec<[u32; 2]>,
    /// As [`StreamStatus::is_forked`](crate::StreamStatus::is_forked).
    pub is_forked: bool,
    /// The hash-linked ranges of each branch, if there are several ranges.
    pub linked_ranges: Vec<(u32, SequenceRange)>,
}

/// Why a search did not finish.
#[derive(Debug)]
pub(crate) enum Interrupt {
    /// A page is not cached, and the search must not block.
    WouldBlock,
    Unreadable(FileId, ReadError),
    /// The children of these entries must be fetched from the cold tier.
    MissingPages(Vec<Entry>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Order {
    /// By first sequence number.
    Ascending,
    /// By last sequence number.
    Descending,
}

/// Searches one snapshot.
pub(crate) struct Search<'a> {
    disk: &'a Disk,
    pub snapshot: &'a Snapshot,
    can_block: bool,
    /// Whether to visit blocks that a higher generation has replaced.
    pub includes_obsolete: bool,
    /// Whether to visit the blocks of an extent. If not, the extent itself is visited like a block.
    pub reads_extents: bool,
    pub pinned_pages: Option<&'a PinnedPages>,
    /// The stream's entry in the root page of each index, which the first traversal finds.
    roots: OnceCell<Vec<(Page, usize)>>,
}

impl<'a> Search<'a> {
    pub fn new(disk: &'a Disk, snapshot: &'a Snapshot, can_block: bool) -> Self {
        Self {
            disk,
            snapshot,
            can_block,
            includes_obsolete: false,
            reads_extents: true,
            pinned_pages: None,
            roots: OnceCell::new(),
        }
    }

    /// Returns a search of the same snapshot that does not access the cold tier.
    pub fn without_extents(&self) -> Self {
        Self { reads_extents: false, roots: self.roots.clone(), ..Self::new(self.disk, self.snapshot, self.can_block) }
    }

    /// Returns the disk, if this search may read its data files.
    pub fn get_blocking_access(&self) -> Option<&'a Disk> {
        self.can_block.then_some(self.disk)
    }

    fn get_roots(&self) -> &[(Page, usize)] {
        let find_root = |roots: &Page| {
            let index = roots.binary_search_by(|entry| entry.summary.stream.cmp(&self.snapshot.stream)).ok()?;
            Some((roots.clone(), index))
        };
        self.roots.get_or_init(|| self.snapshot.catalog.roots.values().filter_map(find_root).collect())
    }

    fn load_page(&self, parent: &Entry) -> Result<Page, Interrupt> {
        let (key, location) = ((self.snapshot.catalog.rebuild_count, PageKey::new(parent)), parent.location);
        if let Some(page) = self.disk.page_cache.get(&key) {
            return Ok(page);
        }
        if !self.can_block {
            return Err(Interrupt::WouldBlock);
        }
        let page = read_page(&self.disk.directory, location)
            .and_then(|page| {
                let is_expected = |entry: &Entry| entry.summary.stream == self.snapshot.stream;
                // An index is rebuilt in place, so an intact page may belong to another parent.
                let ranges = page.iter().map(Entry::get_sequences);
                let ends = ranges.clone().map(|range| range.first).min().zip(ranges.map(|range| range.last).max());
                let expected = parent.get_sequences();
                match page.iter().all(is_expected) && ends == Some((expected.first, expected.last)) {
                    true => Ok(page),
                    false => Err(ReadError::damaged("a page has another stream or range than its parent")),
                }
            })
            .map_err(|error| Interrupt::Unreadable(location.file, error))?;
        self.disk.cache_page(key, page.clone());
        Ok(page)
    }

    fn get_cold_page(&self, parent: &Entry) -> Option<Page> {
        let key = (self.snapshot.catalog.rebuild_count, PageKey::new(parent));
        (self.pinned_pages.and_then(|pages| pages.get(&key.1)).cloned()).or_else(|| self.disk.page_cache.get(&key))
    }

    fn is_visible(&self, node: &Node) -> bool {
        let manifest = &self.snapshot.catalog.manifest;
        let is_obsolete = |layer| manifest.supersedes(node.get_summary(), layer);
        self.includes_obsolete || !node.get_layer().is_some_and(is_obsolete)
    }

    /// Passes the blocks that overlap `sequences` and satisfy `predicate` to `visit_block`, until it
    /// breaks. A page is skipped if its entry does not satisfy `predicate`.
    pub fn visit(
        &self,
        sequences: SequenceRange,
        order: Order,
        predicate: impl Fn(&Node) -> bool,
        visit_block: impl FnMut(Node) -> ControlFlow<()>,
    ) -> Result<(), Interrupt> {
        self.traverse(sequences, order, 1, predicate, visit_block)
    }

    /// Like [`Search::visit`], but goes on until `max_missing_pages` cold pages are missing.
    fn traverse(
        &self,
        sequences: SequenceRange,
        order: Order,
        max_missing_pages: usize,
        predicate: impl Fn(&Node) -> bool,
        mut visit_block: impl FnMut(Node) -> ControlFlow<()>,
    ) -> Result<(), Interrupt> {
        let manifest = &self.snapshot.catalog.manifest;
        let mut queue = NodeQueue { order, keys: BinaryHeap::new(), nodes: Vec::new() };
        let overlaps = |summary: &Summary| summary.range.sequences.intersect(&sequences).is_some();
        let offer_entry = |queue: &mut NodeQueue, page: &Page, index: usize| {
            if overlaps(&page[index].summary) {
                let node = Node::Stored(page.clone(), index);
                if predicate(&node) && manifest.is_present(&page[index]) && self.is_visible(&node) {
                    queue.push(node);
                }
            }
        };
        self.get_roots().iter().for_each(|(roots, index)| offer_entry(&mut queue, roots, *index));
        for node in &self.snapshot.recent {
            if overlaps(node.get_summary()) && predicate(node) && self.is_visible(node) {
                queue.push(node.clone());
            }
        }
        let mut missing_pages = Vec::new();
        while missing_pages.len() < max_missing_pages
            && let Some(node) = queue.pop()
        {
            let page = match node.get_entry().map(|entry| (entry, &entry.target)) {
                Some((entry, Target::Page)) => self.load_page(entry)?,
                Some((entry, Target::Extent { .. } | Target::ColdPage { .. })) if self.reads_extents => {
                    let Some(page) = self.get_cold_page(entry) else {
                        missing_pages.push(entry.clone());
                        continue;
                    };
                    page
                }
                _ => match visit_block(node) {
                    ControlFlow::Break(()) => break,
                    ControlFlow::Continue(()) => continue,
                },
            };
            (0..page.len()).for_each(|index| offer_entry(&mut queue, &page, index));
        }
        match missing_pages.is_empty() {
            true => Ok(()),
            false => Err(Interrupt::MissingPages(missing_pages)),
        }
    }

    /// Returns the first block in `order` that [`Search::visit`] would pass on.
    pub fn find(
        &self,
        sequences: SequenceRange,
        order: Order,
        predicate: impl Fn(&Node) -> bool,
    ) -> Result<Option<Node>, Interrupt> {
        let mut found = None;
        self.visit(sequences, order, predicate, |node| {
            found = Some(node);
            ControlFlow::Break(())
        })?;
        Ok(found)
    }

    /// Returns all blocks that [`Search::visit`] would pass on, in ascending order.
    pub fn collect(&self, sequences: SequenceRange, predicate: impl Fn(&Node) -> bool) -> Result<Vec<Node>, Interrupt> {
        let mut nodes = Vec::new();
        self.traverse(sequences, Order::Ascending, MAX_MISSING_PAGES, predicate, |node| {
            nodes.push(node);
            ControlFlow::Continue(())
        })?;
        Ok(nodes)
    }
}

/// A priority queue of nodes. A parent's range encloses its children's, so blocks leave in order.
struct NodeQueue {
    order: Order,
    keys: BinaryHeap<Reverse<(u64, usize)>>,
    nodes: Vec<Option<Node>>,
}

impl NodeQueue {
    fn push(&mut self, node: Node) {
        let key = match self.order {
            Order::Ascending => node.get_sequences().first,
            Order::Descending => !node.get_sequences().last,
        };
        self.keys.push(Reverse((key, self.nodes.len())));
        self.nodes.push(Some(node));
    }

    fn pop(&mut self) -> Option<Node> {
        let Reverse((_, index)) = self.keys.pop()?;
        self.nodes[index].take()
    }
}
