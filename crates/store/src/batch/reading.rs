//! The outcome of a read.

use std::io;

use swell_codec::Chunk;
use swell_protocol::IndexSet;

/// What came of reading some chunks of a batch. Those in neither set are damaged.
#[derive(Default)]
pub(crate) struct Reading {
    /// The chunks that are still what the root commits to.
    pub intact: Vec<Chunk>,
    /// The chunks that the disk failed to read.
    pub unreadable: IndexSet,
    /// The last of its errors.
    pub error: Option<io::Error>,
}

impl Reading {
    /// None of these chunks could be read.
    pub fn failed(unreadable: IndexSet, error: io::Error) -> Self {
        Self { intact: Vec::new(), unreadable, error: Some(error) }
    }
}
