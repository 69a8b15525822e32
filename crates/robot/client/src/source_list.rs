//! Keeps the signed list of sources within the limit of a payload.

use cbb_format::{SourceDescription, SourceGuarantee, SourceList};

/// Stands for the sources that a list, a status or a set of declarations has no space to name.
pub(crate) const FURTHER_SOURCES_NAME: &str = "(further sources)";
/// Far below the format's limit, because each change of the sources repeats the list.
const MAX_LIST_BYTES: usize = 1 << 20;

/// Returns the list of `sources`. Above [`MAX_LIST_BYTES`] it counts their topics in place of naming them. If that
/// is not enough, one description with their weakest claims stands for the last sources.
pub(crate) fn create_source_list(sources: Vec<SourceDescription>) -> SourceList {
    let mut list = SourceList { sources };
    if list.encode().len() <= MAX_LIST_BYTES {
        return list;
    }
    for source in list.sources.iter_mut().filter(|source| !source.sporadic_topics.is_empty()) {
        source.sporadic_topics = vec![format!("({} topics)", source.sporadic_topics.len())];
    }
    let mut byte_count = 0;
    let exceeds_limit = |source: &SourceDescription| {
        byte_count += serde_json::to_vec(source).expect("all keys are strings").len() + 1;
        byte_count > MAX_LIST_BYTES
    };
    if let Some(index) = list.sources.iter().position(exceeds_limit) {
        let further_sources = list.sources.split_off(index);
        let has_closed_input = further_sources.iter().any(|source| source.guarantee == SourceGuarantee::Closed);
        list.sources.push(SourceDescription {
            name: FURTHER_SOURCES_NAME.into(),
            max_age_ms: further_sources.iter().map(|source| source.max_age_ms).max().unwrap_or(0),
            timeout_ms: further_sources.iter().map(|source| source.timeout_ms).max().unwrap_or(0),
            guarantee: if has_closed_input { SourceGuarantee::Closed } else { SourceGuarantee::Delivered },
            ..SourceDescription::default()
        });
    }
    list
}
