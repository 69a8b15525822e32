//! Runs the simulations of one test side by side.

use parking_lot::Mutex;

/// The threads that `.config/nextest.toml` reserves for a test that calls [`map_in_parallel`].
const MAX_THREAD_COUNT: usize = 4;

/// Returns the result of `run` for each of `inputs`, in their order. At most four run at once, and one for each core.
pub fn map_in_parallel<I: Send, O: Send>(inputs: impl IntoIterator<Item = I>, run: impl Fn(I) -> O + Sync) -> Vec<O> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT);
    let queue = Mutex::new(Vec::from_iter(inputs).into_iter().enumerate());
    let run_queued_inputs = || {
        let inputs = std::iter::from_fn(|| queue.lock().next());
        Vec::from_iter(inputs.map(|(index, input)| (index, run(input))))
    };
    let mut outputs = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(run_queued_inputs)));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    outputs.sort_by_key(|(index, _)| *index);
    outputs.into_iter().map(|(_, output)| output).collect()
}
