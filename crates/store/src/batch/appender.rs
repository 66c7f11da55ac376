//! Gathers a batch into few writes of whole pages.

use std::io::{self, Write};
use std::ops::Range;

use crate::disk::{File, PAGE_BYTES};

/// A batch is gathered into writes of this size: few, since each waits for the disk, and small enough
/// to stay in the processor's cache.
pub(super) const WRITE_BYTES: usize = 1 << 20;

/// Appends to a file from memory that starts on a page.
pub(super) struct Appender<'a> {
    file: &'a dyn File,
    at: u64,
    end: u64,
    /// What has yet to be written is from `start` on. It never grows beyond its first allocation.
    buffer: Vec<u8>,
    start: usize,
}

impl<'a> Appender<'a> {
    pub fn new(file: &'a dyn File, place: Range<u64>) -> Self {
        let bytes = WRITE_BYTES.min((place.end - place.start) as usize);
        let mut buffer = Vec::<u8>::with_capacity(PAGE_BYTES + bytes);
        let start = buffer.as_ptr().align_offset(PAGE_BYTES);
        buffer.resize(start, 0);
        Self { file, at: place.start, end: place.end, buffer, start }
    }

    /// Adds zeros up to the start of a page.
    pub fn pad_to_page(&mut self) -> io::Result<()> {
        let pending = self.buffer.len() - self.start;
        self.write_all(&[0; PAGE_BYTES][..pending.next_multiple_of(PAGE_BYTES) - pending])
    }

    /// Writes what is left, which must fill the place.
    pub fn finish(mut self) -> io::Result<()> {
        self.flush()?;
        assert_eq!(self.at, self.end, "a batch is not as long as its manifest says");
        Ok(())
    }
}

impl Write for Appender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let end = self.start + WRITE_BYTES;
        let pending = self.buffer.len() - self.start;
        // The writes are the same wherever the bytes lie in memory, so that a simulation repeats.
        let is_whole_write = bytes.len() >= WRITE_BYTES && pending.is_multiple_of(PAGE_BYTES);
        if is_whole_write || pending == WRITE_BYTES {
            self.flush()?;
        }
        if is_whole_write && bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES) {
            self.file.write_at(self.at, &bytes[..WRITE_BYTES])?;
            self.at += WRITE_BYTES as u64;
            return Ok(WRITE_BYTES);
        }
        let taken = bytes.len().min(end - self.buffer.len());
        self.buffer.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.buffer.len() > self.start {
            self.file.write_at(self.at, &self.buffer[self.start..])?;
            self.at += self.buffer.drain(self.start..).len() as u64;
        }
        Ok(())
    }
}
