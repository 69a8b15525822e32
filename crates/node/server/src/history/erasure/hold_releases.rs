//! Notices the release of a hold, so that neither its evaluation nor the leader's pause delays the erasure of its events.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use cbb_control_state::ControlState;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(500);

type States = watch::Receiver<Arc<ControlState>>;

pub(super) fn list_active_holds(state: &ControlState) -> BTreeSet<String> {
    state.iter_holds().filter(|hold| hold.released_at.is_none()).map(|hold| hold.name.clone()).collect()
}

/// Returns each erasure's id with each released hold that has kept its events in its latest evaluation.
fn list_released_holds(state: &ControlState) -> BTreeSet<(u64, String)> {
    let active_holds = list_active_holds(state);
    let evaluations = state.erasures.iter().filter_map(|(erasure, evaluation)| Some((erasure.id, evaluation?)));
    let holds = evaluations.flat_map(|(id, evaluation)| evaluation.holds.iter().map(move |name| (id, name)));
    holds.filter(|(_, name)| !active_holds.contains(*name)).map(|(id, name)| (id, name.clone())).collect()
}

/// Sleeps for `pause`, or until an erasure is due because of a release that was not due in `previous_state`.
pub(super) async fn sleep_until_release(states: &States, previous_state: Arc<ControlState>, pause: Duration) {
    let deadline = Instant::now() + pause;
    let known_releases = if pause > POLL_INTERVAL { list_released_holds(&previous_state) } else { BTreeSet::new() };
    drop(previous_state);
    loop {
        sleep_until(deadline.min(Instant::now() + POLL_INTERVAL)).await;
        let state = states.borrow().clone();
        if Instant::now() >= deadline || !list_released_holds(&state).is_subset(&known_releases) {
            return;
        }
    }
}

/// Returns the result of `evaluation`, or `None` once the hold `name` is released.
pub(super) async fn run_until_release<T>(
    states: &States,
    name: &str,
    evaluation: impl Future<Output = T>,
) -> Option<T> {
    let is_active = || {
        let state = states.borrow().clone();
        state.iter_holds().any(|hold| hold.name == name && hold.released_at.is_none())
    };
    let wait_for_release = async {
        while is_active() {
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = evaluation => Some(result),
        () = wait_for_release => None,
    }
}

#[cfg(test)]
mod tests {
    use cbb_control_state::{
        Command, Erasure, ErasureEvaluation, Fleet, Hold, HoldCommand, HoldSelection, NewSite, RetentionCommand,
    };
    use cbb_format::FleetId;

    use super::*;

    const PAUSE: Duration = Duration::from_secs(60);

    /// Returns a state with the holds `keeping` and `unrelated`, and an erasure whose events the first one keeps.
    fn create_state() -> watch::Sender<Arc<ControlState>> {
        let mut state = ControlState::new(Fleet { name: "fleet".into(), id: FleetId([0; _]), secret_seed: [0; 32] });
        state.apply(Command::CreateSite(NewSite::new("plant"))).unwrap();
        let selection = HoldSelection { site: state.sites.get_by_name("plant").unwrap().id, ..Default::default() };
        for name in ["keeping", "unrelated"].map(String::from) {
            let (selection, reason, created_by) = (selection.clone(), "claim".into(), "user".into());
            let hold = Hold { name, selection, reason, created_by, created_at: 0, released_at: None };
            state.apply(Command::Hold(HoldCommand::Create(Box::new(hold)))).unwrap();
        }
        let erasure = Erasure { id: 1, selection, reason: "DSR-17".into(), created_by: "user".into(), created_at: 0 };
        state.apply(Command::Retention(RetentionCommand::CreateErasure(Box::new(erasure)))).unwrap();
        let evaluation = ErasureEvaluation { holds: ["keeping".into()].into(), ..Default::default() };
        state.apply(Command::Retention(RetentionCommand::SetErasureEvaluation { id: 1, evaluation })).unwrap();
        watch::Sender::new(Arc::new(state))
    }

    fn release_hold(sender: &watch::Sender<Arc<ControlState>>, name: &str) {
        let command = Command::Hold(HoldCommand::Release { name: name.into(), time: 1 });
        sender.send_modify(|state| drop(Arc::make_mut(state).apply(command).unwrap()));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_new_release_of_a_keeping_hold_ends_the_pause() {
        let sender = create_state();
        for (name, expected) in [(Some("unrelated"), PAUSE), (Some("keeping"), POLL_INTERVAL), (None, PAUSE)] {
            let (previous_state, start) = (sender.borrow().clone(), Instant::now());
            name.inspect(|name| release_hold(&sender, name));
            sleep_until_release(&sender.subscribe(), previous_state, PAUSE).await;
            assert_eq!(start.elapsed(), expected, "name={name:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn release_cancels_the_evaluation_of_its_own_hold() {
        let sender = create_state();
        release_hold(&sender, "unrelated");
        for (name, expected) in [("keeping", Some(())), ("unrelated", None)] {
            assert_eq!(run_until_release(&sender.subscribe(), name, sleep(PAUSE)).await, expected);
        }
    }
}
