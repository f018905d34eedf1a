//! A task of the runtime that other threads may poll too. A member's compute thread thereby writes and reads its
//! contributions itself, which saves two wake-ups of network threads in each exchange. See `journal/group-speed.md`.

use futures::{
    FutureExt,
    future::BoxFuture,
    task::{ArcWake, AtomicWaker, waker_ref},
};
use parking_lot::Mutex;
use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    task::{Context, Poll},
};
use tokio::{runtime::Handle, sync::oneshot};

thread_local! {
    static IS_POLLING_INLINE: Cell<bool> = const { Cell::new(false) };
}

/// No thread waits for another's poll. Whatever an inline poll leaves unfinished, the runtime continues.
#[derive(Clone, Default)]
pub struct InlineTask(Arc<TaskState>);

#[derive(Default)]
struct TaskState {
    future: Mutex<Option<(BoxFuture<'static, ()>, Handle)>>,
    /// Since the start of the latest poll.
    is_woken: AtomicBool,
    /// The threads in `poll_after`. Each checks `is_woken` when it leaves.
    inline_count: AtomicUsize,
    runtime_waker: AtomicWaker,
}

impl ArcWake for TaskState {
    fn wake_by_ref(state: &Arc<Self>) {
        state.is_woken.store(true, SeqCst);
        if state.inline_count.load(SeqCst) == 0 {
            state.runtime_waker.wake();
        }
    }
}

/// Drops the future together with the runtime's task.
struct FutureGuard<'a>(&'a TaskState);

impl Drop for FutureGuard<'_> {
    fn drop(&mut self) {
        *self.0.future.lock() = None;
    }
}

impl InlineTask {
    /// Call this once, and spawn the result.
    pub async fn run_future<T: Send + 'static>(self, future: impl Future<Output = T> + Send + 'static) -> T {
        let (sender, mut output) = oneshot::channel();
        *self.0.future.lock() = Some((future.map(|output| _ = sender.send(output)).boxed(), Handle::current()));
        let _guard = FutureGuard(&self.0);
        let poll_output = |context: &mut Context| {
            self.0.runtime_waker.register(context.waker());
            self.poll_future();
            output.poll_unpin(context)
        };
        std::future::poll_fn(poll_output).await.expect("the guard drops the sender only afterwards")
    }

    /// Runs `prepare` and polls the future on this thread, unless another thread is polling it. Neither wakes the runtime
    /// unless the future needs a further poll.
    pub fn poll_after(&self, prepare: impl FnOnce()) {
        self.0.inline_count.fetch_add(1, SeqCst);
        prepare();
        let was_polling_inline = IS_POLLING_INLINE.replace(true);
        self.poll_future();
        IS_POLLING_INLINE.set(was_polling_inline);
        self.0.inline_count.fetch_sub(1, SeqCst);
        if self.0.is_woken.load(SeqCst) {
            self.0.runtime_waker.wake();
        }
    }

    fn poll_future(&self) {
        let Some(mut entry) = self.0.future.try_lock() else { return };
        entry.take_if(|(future, runtime)| {
            let _runtime_guard = runtime.enter();
            self.0.is_woken.store(false, SeqCst);
            future.poll_unpin(&mut Context::from_waker(&waker_ref(&self.0))).is_ready()
        });
    }
}

/// Ends an inline poll, so that the polling thread does not spend its time on a long transfer.
pub async fn yield_if_inline() {
    let mut must_yield = IS_POLLING_INLINE.get();
    let poll_once = |context: &mut Context| match std::mem::take(&mut must_yield) {
        true => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
        false => Poll::Ready(()),
    };
    std::future::poll_fn(poll_once).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tokio::sync::mpsc;

    /// The test's runtime has one thread, which runs the task only while the test awaits.
    #[tokio::test]
    async fn calling_thread_runs_the_future_up_to_a_yield_and_the_runtime_continues_it() {
        let (task, (sender, mut receiver)) = (InlineTask::default(), mpsc::unbounded_channel());
        let (progress_sender, progress) = std::sync::mpsc::channel();
        let handle = tokio::spawn(task.clone().run_future(async move {
            progress_sender.send(receiver.recv().await).unwrap();
            yield_if_inline().await;
            progress_sender.send(None).unwrap();
            "finished"
        }));
        tokio::task::yield_now().await;
        task.poll_after(|| sender.send(7).unwrap());
        assert_eq!(Vec::from_iter(progress.try_iter()), [Some(7)]);
        assert_eq!(handle.await.unwrap(), "finished");
    }

    #[tokio::test]
    async fn aborting_the_task_drops_the_future_although_a_handle_remains() {
        let (task, (sender, receiver)) = (InlineTask::default(), oneshot::channel::<()>());
        let handle = tokio::spawn(task.clone().run_future(receiver));
        tokio::task::yield_now().await;
        handle.abort();
        assert!(handle.await.is_err() && sender.is_closed());
        task.poll_after(|| {});
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn no_wake_up_is_lost_between_competing_threads() {
        let (task, (sender, mut receiver)) = (InlineTask::default(), mpsc::unbounded_channel());
        let handle = tokio::spawn(task.clone().run_future(async move {
            while let Some(reply) = receiver.recv().await {
                yield_if_inline().await;
                std::sync::mpsc::Sender::send(&reply, ()).unwrap();
            }
        }));
        let senders = [sender.clone(), sender.clone(), sender].into_iter().zip([true, true, false]);
        let threads = Vec::from_iter(senders.map(|(sender, is_inline)| {
            let (task, (reply_sender, replies)) = (task.clone(), std::sync::mpsc::channel());
            std::thread::spawn(move || {
                for _ in 0..5000 {
                    let send_request = || sender.send(reply_sender.clone()).unwrap();
                    if is_inline {
                        task.poll_after(send_request)
                    } else {
                        send_request()
                    }
                    replies.recv_timeout(Duration::from_secs(60)).unwrap();
                }
            })
        }));
        handle.await.unwrap();
        threads.into_iter().for_each(|thread| thread.join().unwrap());
    }
}
