//! Locking that outlives a panic.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// State changes only after the disk has, so a panic under a lock leaves it true.
pub(crate) fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
