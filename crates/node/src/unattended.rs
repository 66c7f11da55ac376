//! Work that goes on while its caller is not being polled.
//!
//! A caller may keep a future and leave it alone for any time, as a buffered stream does. If that future
//! holds a lock or a permit, or is next in line for one, everybody else waits too. So whatever takes a thing
//! that callers share runs through here. The caller's runtime may be left alone too, so the work has another.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;

use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::error::Error;
use crate::handle::MAX_BLOCKING_JOBS;

/// Whether a runtime can wait for sockets, which costs descriptors.
#[derive(Clone, Copy)]
pub enum Io {
    With,
    Without,
}

/// Starts a thread that drives a new runtime until `life` ends.
pub fn spawn_runtime(
    name: &str,
    io: Io,
    life: impl Future<Output = ()> + Send + 'static,
) -> std::io::Result<Handle> {
    // A runtime must not be dropped within another, so it is made on its own thread.
    let (made, runtime) = std::sync::mpsc::channel();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        match io {
            Io::With => builder.enable_all(),
            Io::Without => builder.enable_time(),
        };
        match builder.max_blocking_threads(MAX_BLOCKING_JOBS).build() {
            Ok(runtime) => {
                made.send(Ok(runtime.handle().clone())).ok();
                runtime.block_on(life);
            }
            Err(error) => drop(made.send(Err(error))),
        }
    })?;
    runtime.recv().map_err(std::io::Error::other)?
}

/// A runtime that is always being driven.
pub struct Attendant {
    runtime: Handle,
    /// Dropping this ends the runtime's thread, if it has its own.
    _life: Option<oneshot::Sender<()>>,
}

impl Attendant {
    /// Uses a runtime that is driven for as long as the node runs, or else starts one.
    pub fn new(driven: Option<Handle>) -> std::io::Result<Self> {
        if let Some(runtime) = driven {
            return Ok(Self { runtime, _life: None });
        }
        let (life, ended) = oneshot::channel();
        let runtime = spawn_runtime("swell-calls", Io::Without, async { _ = ended.await })?;
        Ok(Self { runtime, _life: Some(life) })
    }

    /// Has a task of the runtime poll `work`. Dropping this future drops the work too.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        // An aborted task is dropped only when its runtime next runs, and the work may have the last handle.
        let work = Arc::new(Mutex::new(Box::pin(work)));
        let (lent, mut task) = (Arc::downgrade(&work), JoinSet::new());
        let polling = poll_fn(move |context| match lent.upgrade() {
            Some(work) => {
                work.lock().unwrap_or_else(PoisonError::into_inner).as_mut().poll(context)
            }
            None => Poll::Ready(Err(Error::Stopped)),
        });
        task.spawn_on(polling, &self.runtime);
        task.join_next().await.and_then(Result::ok).ok_or(Error::Stopped)?
    }
}
