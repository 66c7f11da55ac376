//! The call by which a proposer sends its block while it builds it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rayon::ThreadPool;
use swell_protocol::Slot;
use swell_protocol::live::Cut;

use super::Node;
use super::permission::Permission;
use super::publish::encode_with_recipe;
use super::upload::Block;
use crate::driver::Driver;
use crate::error::Error;
use crate::guards::Claimant;
use crate::items::streams::{self, Tape};
use crate::publication::Publication;

/// How often a stream that is being finished looks whether its last slice has left.
const CUT_POLL: Duration = Duration::from_millis(5);

/// A block that is being written. Dropping this before [`finish`](Self::finish) abandons the stream: its
/// readers are told, and if it has had any bytes, its slot can have no block.
pub struct StreamWriter {
    node: Node,
    slot: Slot,
    tape: Tape,
    /// For a write and for a flush: true while the network thread has yet to hear of one.
    is_untold: Arc<[AtomicBool; 2]>,
}

impl Node {
    /// Opens the block of `slot`, so that it travels in slices while it is written.
    ///
    /// `slot` must be this validator's, have no block, and be about now from this call until the stream is
    /// finished. The result is the block that [`publish`](Self::publish) would make of the same bytes, with the same
    /// root. A stream that a restart has broken cannot be continued, and its slot can have no block.
    pub async fn open_stream(&self, slot: Slot) -> Result<StreamWriter, Error> {
        self.unattended(async move |node| {
            let _running = node.begin_publishing()?;
            node.may_publish(slot, 0, None).await?;
            let permission = Permission::new(&node, slot, false);
            permission.reserve(true).await?;
            permission.claim(async { Some(Claimant::Stream) }).await?;
            // The writer is made there, so that it is dropped if this call is.
            let handle = node.clone();
            let open = move |driver: &mut Driver| {
                let tape = driver.open_stream(slot)?;
                Ok(StreamWriter { node: handle, slot, tape, is_untold: Arc::default() })
            };
            let outcome = node.once_caught_up(slot, open).await;
            permission.explain(outcome)
        })
        .await
    }
}

impl StreamWriter {
    /// Appends to the block, and returns at once. The node cuts a slice when enough bytes wait, or when they
    /// have waited for 150 ms.
    ///
    /// After an error the stream is abandoned: the block is too long for the limit or the backlog, its slot is over, or it was left open for 30 s.
    pub fn write(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let appended = self.tape.append(bytes);
        self.tell(if appended.is_ok() { Cut::WhenDue } else { Cut::Abandon });
        self.check()
    }

    /// Has the bytes that wait sent as soon as the stream may have another slice, which is every 50 ms at most.
    /// Readers may still get them together with later ones, or in several parts.
    pub fn flush(&mut self) -> Result<(), Error> {
        self.tell(Cut::Soon);
        self.check()
    }

    /// Waits until the stream has been abandoned, and gives the error that any further call would.
    pub async fn failed(&self) -> Error {
        tokio::select! {
            failure = self.tape.failure() => failure.into(),
            () = self.node.stopped() => Error::Stopped,
        }
    }

    /// Ends the block, and returns as soon as its root is known.
    pub async fn finish(self) -> Result<Publication, Error> {
        self.node.clone().unattended(async move |_| self.sign_and_send().await).await
    }

    async fn sign_and_send(&self) -> Result<Publication, Error> {
        let (node, slot) = (&self.node, self.slot);
        let _running = node.begin_publishing()?;
        let streamed = self.cut_last().await?;
        let rate = node.ask(|driver| driver.swarm().live().slow_downlink()).await?;
        let encode = move |coding: &ThreadPool, stock: &_, block, encode| {
            if streamed == 0 {
                return encode_with_recipe(coding, stock, slot, (block, encode), rate);
            }
            let encoded = coding.install(encode)?;
            let hint = streams::ending(encoded.commitment().layout(), streamed);
            Ok((encoded, hint))
        };
        // The slot is reserved again, since the directory may have been replaced while the stream was open.
        let (permission, block) =
            (Permission::new(node, slot, false), Block::Bytes(self.tape.take()));
        let (_permit, encoded, hint) = node.encode_permitted(&permission, block, encode).await?;
        let root = encoded.commitment().root();
        node.ask(move |driver| driver.items.planner.streams.outbound.seal(slot, root)).await?;
        let outcome = async {
            self.check()?;
            node.sign(&permission, slot, encoded, hint).await
        };
        let outcome = outcome.await;
        permission.explain(outcome)
    }

    /// Sends the last slice, if one is worth sending. Gives the length of all that have gone.
    async fn cut_last(&self) -> Result<u64, Error> {
        self.check()?;
        let (slot, tape) = (self.slot, self.tape.clone());
        let begin = move |driver: &mut Driver| {
            driver.on_written(slot, &tape, Cut::Last);
            driver.items.changes.subscribe()
        };
        let mut changes = self.node.ask(begin).await?;
        let look = move |driver: &mut Driver| {
            let live = driver.swarm().live();
            (!live.is_cutting(slot)).then(|| live.streamed_bytes(slot))
        };
        loop {
            if let Some(streamed) = self.node.ask(look).await? {
                return self.check().map(|()| streamed);
            }
            tokio::time::timeout(CUT_POLL, changes.changed()).await.ok();
        }
    }

    fn check(&self) -> Result<(), Error> {
        if self.node.0.mailer.is_stopping() {
            Err(Error::Stopped)
        } else {
            Ok(self.tape.check()?)
        }
    }

    /// Calls that follow each other closely share an errand, so a writer cannot fill the network thread's queue.
    fn tell(&self, cut: Cut) {
        let (slot, tape, flags) = (self.slot, self.tape.clone(), self.is_untold.clone());
        let flag = usize::from(cut == Cut::Soon);
        if cut == Cut::Abandon || !flags[flag].swap(true, Ordering::SeqCst) {
            self.node.0.mailer.send_blocking(move |driver| {
                flags[flag].store(false, Ordering::SeqCst);
                driver.on_written(slot, &tape, cut);
            });
        }
    }
}

impl Drop for StreamWriter {
    fn drop(&mut self) {
        self.tell(Cut::Abandon);
        self.tape.take();
    }
}

impl std::fmt::Debug for StreamWriter {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "StreamWriter(slot {}, {} bytes)", self.slot, self.tape.written())
    }
}
