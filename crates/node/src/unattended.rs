//! Work that goes on while its caller is not being polled.
//!
//! A caller may keep a future and leave it alone for any time, as a buffered stream does. If that future
//! holds a lock or a permit, or is next in line for one, everybody else waits too. So whatever takes a thing
//! that callers share runs through here.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;

use tokio::task::JoinSet;

use crate::error::Error;

/// Has a task of the runtime poll `work`. Dropping this future drops the work too.
pub async fn run<T: Send + 'static>(
    work: impl Future<Output = Result<T, Error>> + Send + 'static,
) -> Result<T, Error> {
    // An aborted task is dropped only when its runtime next runs, and the work may have the last handle.
    let work = Arc::new(Mutex::new(Box::pin(work)));
    let (lent, mut task) = (Arc::downgrade(&work), JoinSet::new());
    task.spawn(poll_fn(move |context| match lent.upgrade() {
        Some(work) => work.lock().unwrap_or_else(PoisonError::into_inner).as_mut().poll(context),
        None => Poll::Ready(Err(Error::Stopped)),
    }));
    task.join_next().await.and_then(Result::ok).ok_or(Error::Stopped)?
}
