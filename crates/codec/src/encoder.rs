//! Encoding a block while its bytes still arrive.

use std::sync::{Arc, mpsc};

use rayon::ThreadPool;

use crate::{Layout, TooLarge, Written, early::FirstPass};

/// Takes a block of known length in parts, and begins to encode each on a pool.
///
/// ```
/// # use std::sync::Arc;
/// let pool = Arc::new(rayon::ThreadPoolBuilder::new().num_threads(2).build()?);
/// let mut encoder = swell_codec::Encoder::new(7, pool)?;
/// encoder.write(b"a bl");
/// encoder.write(b"ock");
/// let encoded = encoder.end().ok_or("cut short")?.encode();
/// assert_eq!(encoded.commitment(), swell_codec::encode("a block".into())?.commitment());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct Encoder {
    pass: FirstPass,
    written_bytes: usize,
}

impl Encoder {
    /// An encoder for a block of `len` bytes.
    pub fn new(len: u64, pool: Arc<ThreadPool>) -> Result<Self, TooLarge> {
        Ok(Self { pass: FirstPass::new(Layout::of(len)?, pool), written_bytes: 0 })
    }

    /// Takes the block's next bytes, and says how many: fewer only beyond its length. It never waits.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        let taken = bytes.len().min(self.pass.layout.block_bytes() as usize - self.written_bytes);
        self.append(&bytes[..taken]);
        taken
    }

    fn append(&mut self, mut bytes: &[u8]) {
        let chunk_bytes = self.pass.layout.chunk_bytes();
        while !bytes.is_empty() {
            let task = self.pass.next_task();
            let start = self.written_bytes - task.start * chunk_bytes;
            let part;
            (part, bytes) = bytes.split_at(bytes.len().min(task.len() * chunk_bytes - start));
            self.pass.filling[start..][..part.len()].copy_from_slice(part);
            self.written_bytes += part.len();
            if self.written_bytes == task.end * chunk_bytes {
                self.pass.start_task();
            }
        }
    }

    /// Waits for the work that has begun, so it must not be called on the pool. It gives nothing if
    /// some of the block's bytes have not been written.
    pub fn end(mut self) -> Option<Written> {
        let layout = self.pass.layout;
        if self.written_bytes < layout.block_bytes() as usize {
            return None;
        }
        self.append(&vec![0; layout.k() as usize * layout.chunk_bytes() - self.written_bytes]);
        let (done, written) = mpsc::channel();
        self.pass.end(move |written| _ = done.send(written));
        written.recv().ok()
    }
}

impl std::io::Write for Encoder {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        Ok(self.write(bytes))
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
