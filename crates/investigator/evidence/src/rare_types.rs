//! Finds what rare events cite. A bundle that cannot hold every cause holds those after the causes of urgent events.

use std::collections::{BTreeMap, BTreeSet};

use cbb_format::NameHash;

use crate::{CitedEntry, DecodedRobot, EvidenceHeader};

/// A type is rare if at most one in this many of a robot's entries has it.
const MIN_RARITY: u64 = 250;

/// Returns the rare types among `entry_count` entries, given the types of each of some `groups` of them.
/// A group counts as one entry of each of its types, so a type that half of the groups have is not rare.
pub(crate) fn find_rare_types<T>(groups: impl Iterator<Item = T>, entry_count: u64) -> BTreeSet<NameHash>
where
    T: IntoIterator<Item = NameHash>,
{
    let (mut counts, mut group_count) = (BTreeMap::<NameHash, u64>::new(), 0);
    for types in groups {
        group_count += 1;
        types.into_iter().for_each(|name| *counts.entry(name).or_default() += 1);
    }
    let is_rare = |(_, count): &(NameHash, u64)| count * MIN_RARITY <= entry_count && 2 * count <= group_count;
    counts.into_iter().filter(is_rare).map(|(name, _)| name).collect()
}

/// Returns the tokens that the selected robots' events of a rare type cite, in ascending order.
pub fn list_rare_citations(header: &EvidenceHeader, robots: &[DecodedRobot], digest_secret: u64) -> Vec<CitedEntry> {
    let mut cited = Vec::new();
    for robot in robots.iter().filter(|robot| robot.is_selected()) {
        cited.extend(robot.get_streamed().iter().flat_map(|streamed| &streamed.rare_citations));
        for (branch, index) in robot.branches.iter().zip(&robot.indexes) {
            let get_type =
                |entry_index: usize| NameHash::new(robot.get_entry(branch.locations[entry_index]).event_type());
            let rare_types = match robot.get_streamed() {
                Some(streamed) => streamed.rare_types.clone(),
                None => {
                    let indexes =
                        (0..branch.entries.len()).filter(|&index| robot.is_in_selected_window(header, branch, index));
                    find_rare_types(indexes.clone().map(|index| [get_type(index)]), indexes.count() as u64)
                }
            };
            let is_rare =
                |entry_index: usize| index.is_matching[entry_index] && rare_types.contains(&get_type(entry_index));
            let citations = index.citations.iter().filter(|citation| is_rare(citation.index as usize));
            cited.extend(citations.map(|citation| CitedEntry::new(&citation.token, digest_secret)));
        }
    }
    cited.sort_unstable();
    cited.dedup();
    cited
}
