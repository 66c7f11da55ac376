//! Encoding a block while it is uploaded.

use bytes::Bytes;
use swell_codec::{Encoded, Encoder, TooLarge};
use tokio::sync::OwnedSemaphorePermit;

use super::Node;

/// A shorter block is encoded in a millisecond or two, and gains nothing by an early start.
const MIN_EARLY_BYTES: usize = 2 << 20;

/// A block of known length, whose encoding begins as its bytes come.
pub(crate) struct Upload {
    pub encoder: Encoder,
    len: usize,
    /// An encoder takes twice its block's memory, so there is one at a time.
    _permit: OwnedSemaphorePermit,
}

/// A whole block that is to be published.
pub(crate) enum Block {
    Bytes(Bytes),
    Uploaded(Box<Upload>),
}

pub(super) type Encode = Box<dyn FnOnce() -> Result<Encoded, TooLarge> + Send>;

impl Node {
    /// Begins an upload of so many bytes, unless that would gain nothing or another is under way.
    pub(crate) fn begin_upload(&self, len: usize) -> Option<Upload> {
        if len < MIN_EARLY_BYTES || self.0.coding.current_num_threads() == 1 {
            return None;
        }
        let _permit = self.0.jobs.uploading.clone().try_acquire_owned().ok()?;
        let encoder = Encoder::new(len as u64, self.0.coding.clone()).ok()?;
        Some(Upload { encoder, len, _permit })
    }
}

impl Block {
    pub(super) fn len(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Uploaded(upload) => upload.len,
        }
    }

    /// Gives the block's bytes, and the job for the coding pool that encodes them. It blocks.
    pub(super) fn into_job(self) -> (Bytes, Encode) {
        match self {
            Self::Bytes(bytes) => (bytes.clone(), Box::new(|| swell_codec::encode(bytes))),
            Self::Uploaded(upload) => {
                let written = upload.encoder.end().expect("a block is whole");
                (written.block(), Box::new(|| Ok(written.encode())))
            }
        }
    }
}
