//! Posts each case of one trigger to its webhook, at least once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cbb_api::cases::CaseNotification;
use cbb_api::window::format_time;
use cbb_control_state::{Case, CaseCommand, Command, ControlState};
use tokio::time::Instant;

use super::{Components, POLL_INTERVAL};
use crate::describe_case;

const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The further matches of a case are posted at most this often.
const UPDATE_INTERVAL: Duration = Duration::from_secs(30);

fn encode_notification(components: &Components, state: &ControlState, case: &Case) -> Vec<u8> {
    let mut info = describe_case(state, case, &components.stores.list_stores(), false);
    (info.notes, info.pins) = (Vec::new(), Vec::new());
    let (kind, verb) = if case.notified_count == 0 { ("case.opened", "opened") } else { ("case.extended", "extended") };
    let cause = case.matches.get(case.notified_count as usize).map(|other_match| {
        format!(" by {}:{} at {}", other_match.event.robot, other_match.event.sequence, format_time(other_match.time))
    });
    let text = format!("Case {} at site {} was {verb}{}", case.name, case.site, cause.unwrap_or_default());
    serde_json::to_vec(&CaseNotification { kind: kind.to_owned(), text, case: info }).expect("a case has no maps")
}

/// Posts the open cases of the trigger `id` until it is deleted.
pub(super) async fn notify_cases(components: &Components, id: u64) {
    let (mut attempts, mut interval) = (BTreeMap::<u64, Instant>::new(), POLL_INTERVAL);
    loop {
        let state = components.control.get_state();
        let Some(trigger) = state.triggers.find_by_id(id) else { return };
        let Some(webhook) = &trigger.rule.webhook else { return };
        attempts.retain(|_, attempted_at| attempted_at.elapsed() < UPDATE_INTERVAL);
        let is_due = |case: &&Arc<Case>| {
            case.is_open()
                && case.trigger.as_ref().is_some_and(|trigger| trigger.id == id)
                && case.notified_count < case.count_matches()
                && (case.notified_count == 0 || !attempts.contains_key(&case.id))
        };
        // A case that the receiver refuses must not delay the others.
        let cases = state.cases.iter().filter(is_due);
        let case = cases.min_by_key(|case| (attempts.get(&case.id).copied(), case.notified_count > 0, case.opened_at));
        let Some(case) = case.filter(|_| state.triggers.allows_webhook(webhook)) else {
            drop(state);
            tokio::time::sleep(POLL_INTERVAL).await;
            continue;
        };
        attempts.insert(case.id, Instant::now());
        let notify = async {
            components.host.post_webhook(&webhook.url, encode_notification(components, &state, case)).await?;
            let command = CaseCommand::RecordNotification(case.name.clone(), case.count_matches());
            components.propose(Command::Case(command)).await
        };
        match notify.await {
            Ok(()) => interval = POLL_INTERVAL,
            Err(error) => {
                interval = (2 * interval).min(MAX_RETRY_INTERVAL);
                tracing::warn!(trigger = trigger.name, case = case.name, error, "cannot call the webhook of a trigger");
                tokio::time::sleep(interval).await;
            }
        }
    }
}
