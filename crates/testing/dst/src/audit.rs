//! Checks the audit log against the requests that were answered.

use cbb_api::audit::{AUDIT_PATH, AuditList, MAX_AUDIT_LIMIT};
use cbb_api::{Client, Request};

use crate::administration::AnsweredRequest;
use crate::listing::parse_time;
use crate::truth::{CLUSTER_TIME_ERROR_NS, Truth};

pub async fn fetch_audit_log(client: &Client) -> Result<AuditList, String> {
    let request = Request::get(AUDIT_PATH).with_parameter("limit", Some(MAX_AUDIT_LIMIT));
    client.fetch_json(&request).await.map_err(|error| format!("the audit log is not listed: {error}"))
}

/// Every answered request has its own entry in `list`, or overlaps a period that `list` calls unverified for its node.
pub fn check_audit_log(list: &AuditList, truth: &mut Truth) -> Result<(), String> {
    let mut entries = Vec::from_iter(list.entries.iter().map(|entry| (entry, entry.details.to_string())));
    let is_unverified = |request: &AnsweredRequest| {
        list.unverified.iter().filter(|period| request.can_be_served_by(&period.node)).any(|period| {
            let [from, to] = [&period.from, &period.to].map(|time| parse_time(time).expect("the time is valid"));
            from <= request.period.end() + CLUSTER_TIME_ERROR_NS && request.period.start() - CLUSTER_TIME_ERROR_NS <= to
        })
    };
    let (mut requests, mut missing_count) = (Vec::from_iter(&truth.administration.answered_requests), 0);
    // Of two equal requests, the one with fewer excuses takes the entry.
    requests.sort_by_cached_key(|request| (is_unverified(request), request.node.is_none()));
    for request in &requests {
        let index = entries.iter().position(|(entry, details)| {
            entry.action == request.action
                && request.can_be_served_by(&entry.node)
                && request.markers.iter().all(|marker| details.contains(marker))
        });
        match index {
            Some(index) => drop(entries.swap_remove(index)),
            None if is_unverified(request) => missing_count += 1,
            None => {
                let periods = list.unverified.iter().filter(|period| request.can_be_served_by(&period.node));
                let periods =
                    Vec::from_iter(periods.map(|period| format!("{} {}..{}", period.node, period.from, period.to)));
                return Err(format!("audit: {request:?} is in no entry, and not in {periods:?}"));
            }
        }
    }
    let found_count = requests.len() - missing_count;
    truth.count("audit entries found", found_count);
    truth.count("requests in unverified periods", missing_count);
    Ok(())
}
