//! Collects the panics of a run's tasks. The other tasks continue, as those of a real node do.

use std::cell::RefCell;
use std::sync::Once;

thread_local! {
    static PANICS: RefCell<Vec<String>> = const { RefCell::new(Vec::new()) };
}

/// Makes every later panic appear in [`take_panics`] on its thread, beside its usual output.
pub fn record_panics() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            _ = PANICS.try_with(|panics| panics.borrow_mut().push(format!("a task {panic}").replace('\n', " ")));
            previous_hook(panic);
        }));
    });
}

pub fn take_panics() -> Vec<String> {
    PANICS.take()
}
