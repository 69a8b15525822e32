//! Keeps robots' live connections on the event loops that are active.

use std::sync::Arc;
use std::task::Poll;

use cbb_platform::{EventLoopKind, Executor, TaskGroup};
use futures::future::BoxFuture;

/// Runs `connection` on the active loop that `connection_index` selects. When the number of active loops
/// has changed, the connection moves at its next wake-up.
pub(super) fn spawn_live_connection(
    tasks: Arc<TaskGroup>,
    executor: Arc<dyn Executor>,
    connection_index: usize,
    mut connection: BoxFuture<'static, ()>,
) {
    let loop_index = connection_index % executor.count_active_event_loops();
    let (event_loop, weak_tasks) = (executor.get_event_loop(EventLoopKind::Live, loop_index), Arc::downgrade(&tasks));
    tasks.spawn_on(&event_loop, async move {
        let must_move = std::future::poll_fn(|context| {
            match connection_index % executor.count_active_event_loops() == loop_index {
                true => connection.as_mut().poll(context).map(|()| false),
                false => Poll::Ready(true),
            }
        });
        if must_move.await
            && let Some(tasks) = weak_tasks.upgrade()
        {
            spawn_live_connection(tasks, executor, connection_index, connection);
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use cbb_platform::{Job, Network, TcpNetwork, ThreadPoolExecutor, WorkClass, get_event_loop_index};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::runtime::Handle;

    use super::*;

    /// The process's event loops, of which the test chooses the active ones.
    struct ScaledExecutor(AtomicUsize);

    impl Executor for ScaledExecutor {
        fn submit(&self, class: WorkClass, job: Job) {
            ThreadPoolExecutor.submit(class, job);
        }

        fn get_parallelism(&self) -> usize {
            ThreadPoolExecutor.get_parallelism()
        }

        fn count_active_event_loops(&self) -> usize {
            self.0.load(Ordering::Relaxed)
        }

        fn get_event_loop(&self, kind: EventLoopKind, index: usize) -> Handle {
            ThreadPoolExecutor.get_event_loop(kind, index)
        }
    }

    #[tokio::test]
    async fn connection_follows_the_active_loops_and_loses_no_bytes() {
        let mut listener = TcpNetwork.listen("127.0.0.1:0").await.unwrap();
        let mut client = TcpNetwork.connect(&listener.get_address().unwrap()).await.unwrap();
        let (mut server, _) = listener.accept().await.unwrap();
        let (tasks, executor) = (Arc::new(TaskGroup::default()), Arc::new(ScaledExecutor(1.into())));
        let echo_with_loop_index = async move {
            while let Ok(byte) = server.read_u8().await {
                // One poll could otherwise answer a byte and read the next, and a connection moves only between polls.
                tokio::task::yield_now().await;
                server.write_all(&[byte, get_event_loop_index().unwrap() as u8]).await.unwrap();
            }
        };
        spawn_live_connection(tasks.clone(), executor.clone(), 5, Box::pin(echo_with_loop_index));
        for (byte, active_count) in (0..).zip([1, 2, 2, 1, 3, 4, 1].repeat(5)) {
            executor.0.store(active_count, Ordering::Relaxed);
            client.write_u8(byte).await.unwrap();
            // A machine with few cores has fewer loops than are active here.
            let expected_index = 5 % active_count % ThreadPoolExecutor.count_event_loops();
            assert_eq!(client.read_u16().await.unwrap().to_be_bytes(), [byte, expected_index as u8]);
        }
    }
}
