//! What every connection to a node needs, beneath any TLS.
//!
//! No read or write waits for ever, even in a request that has no deadline. And a node that refuses a
//! request stops reading its body, so after a failed write its answer is still read.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset};
use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use ureq::Error;
use ureq::unversioned::transport::{Buffers, ConnectionDetails, Connector, NextTimeout, Transport};

/// Guards the connections of a client that makes one request at a time.
#[derive(Clone, Debug)]
pub struct Guard {
    /// How long one read or write may take.
    patience: Duration,
    /// True if the node has stopped reading from the latest connection.
    is_unread: Arc<AtomicBool>,
}

impl Guard {
    pub fn new(patience: Duration) -> Self {
        Self { patience, is_unread: Arc::default() }
    }

    /// A body that ends once the node has stopped reading. That end is never sent.
    pub fn body<R: Read>(&self, inner: R) -> Guarded<R> {
        Guarded { inner, guard: self.clone() }
    }

    fn limit(&self, timeout: NextTimeout) -> NextTimeout {
        NextTimeout { after: timeout.after.min(self.patience.into()), ..timeout }
    }
}

impl<Inner: Transport> Connector<Inner> for Guard {
    type Out = Guarded<Inner>;

    fn connect(
        &self,
        _: &ConnectionDetails,
        inner: Option<Inner>,
    ) -> Result<Option<Self::Out>, Error> {
        self.is_unread.store(false, SeqCst);
        Ok(inner.map(|inner| Guarded { inner, guard: self.clone() }))
    }
}

#[derive(Debug)]
pub struct Guarded<Inner> {
    inner: Inner,
    guard: Guard,
}

impl<Inner: Read> Read for Guarded<Inner> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.guard.is_unread.load(SeqCst) { Ok(0) } else { self.inner.read(buffer) }
    }
}

impl<Inner: Transport> Transport for Guarded<Inner> {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.inner.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        if self.guard.is_unread.load(SeqCst) {
            return Ok(());
        }
        match self.inner.transmit_output(amount, self.guard.limit(timeout)) {
            Err(Error::Io(error)) if matches!(error.kind(), BrokenPipe | ConnectionReset) => {
                self.guard.is_unread.store(true, SeqCst);
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.inner.await_input(self.guard.limit(timeout))
    }

    fn is_open(&mut self) -> bool {
        !self.guard.is_unread.load(SeqCst) && self.inner.is_open()
    }
}
