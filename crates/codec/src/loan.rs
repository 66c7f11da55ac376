//! Lending parts of a buffer to tasks that outlive the caller's stack.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use crate::buffer::Buffer;

/// A buffer whose bytes are lent out in order, each once.
pub(crate) struct Lender(Part);

/// Bytes that nobody else can reach. They keep their buffer alive.
pub(crate) struct Part {
    bytes: *mut [u8],
    buffer: Arc<Buffer>,
}

impl Lender {
    pub(crate) fn new(buffer: Buffer) -> Self {
        let mut buffer = Arc::new(buffer);
        let bytes: *mut [u8] = &mut **Arc::get_mut(&mut buffer).expect("it is not shared yet");
        Self(Part { bytes, buffer })
    }

    /// The next `len` bytes, or all that are left.
    pub(crate) fn lend(&mut self, len: usize) -> Part {
        let len = len.min(self.0.len());
        let (first, rest) = self.0.split_at_mut(len);
        let (bytes, rest): (*mut [u8], *mut [u8]) = (first, rest);
        self.0.bytes = rest;
        Part { bytes, buffer: self.0.buffer.clone() }
    }

    /// The buffer, if all its parts have been dropped.
    pub(crate) fn reclaim(self) -> Option<Buffer> {
        Arc::into_inner(self.0.buffer)
    }
}

#[expect(unsafe_code, reason = "`BytesMut` splits only memory of its own")]
// SAFETY: a part is an exclusive reference to bytes, with an owner that may be dropped on any thread.
unsafe impl Send for Part {}

#[expect(unsafe_code, reason = "`BytesMut` splits only memory of its own")]
impl Deref for Part {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the buffer is alive and is not read while any part exists, and parts do not overlap.
        unsafe { &*self.bytes }
    }
}

#[expect(unsafe_code, reason = "`BytesMut` splits only memory of its own")]
impl DerefMut for Part {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`.
        unsafe { &mut *self.bytes }
    }
}
