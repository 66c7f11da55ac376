//! The bytes of one connection, beneath any TLS.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::{Instant, Sleep, sleep};

use super::{Activity, BUFFER_BYTES, Connection, Pools, STALL};
use crate::http::doors::Stream;
use crate::http::{SEND_BUFFER_BYTES, locked};
use crate::shed::Shed;

/// A connection's stream. It reports how writes fare, and leaves its pool when it is dropped.
pub struct Socket {
    pub stream: Arc<Mutex<Box<dyn Stream>>>,
    pub connection: Arc<Connection>,
    send_buffer_bytes: usize,
    /// Once nothing more is written: until when what comes is read and dropped.
    lingering: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    pub(super) fn admit(
        stream: Box<dyn Stream>,
        id: u64,
        is_remote: bool,
        pools: &Arc<Pools>,
    ) -> Self {
        let activity = Mutex::new(Activity {
            access: None,
            is_streaming: false,
            is_waiting: false,
            has_slow_answer: false,
            has_body: false,
            upload: Default::default(),
            has_unread_body: false,
            undelivered: None,
            active_at: Instant::now(),
            blocked_since: None,
            progress: (Instant::now(), 0),
        });
        let stream = Arc::new(Mutex::new(stream));
        let evicted = watch::Sender::new(false);
        let connection = Arc::new(Connection {
            id,
            is_remote,
            stream: Arc::downgrade(&stream),
            pools: pools.clone(),
            activity,
            requests: 0.into(),
            evicted,
        });
        pools.admit(&pools.strangers, &connection, Shed::Stranger);
        Self { stream, connection, send_buffer_bytes: SEND_BUFFER_BYTES, lingering: None }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        let Connection { id, pools, .. } = &*self.connection;
        locked(&pools.strangers).remove(id);
        locked(&pools.trusted).remove(id);
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let outcome = Pin::new(&mut *locked(&self.stream)).poll_read(context, buffer);
        self.connection.note_moved(buffer.filled().len() - before);
        outcome
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let bytes = self.connection.send_buffer_bytes();
        if std::mem::replace(&mut self.send_buffer_bytes, bytes) != bytes {
            socket2::SockRef::from(&*locked(&self.stream)).set_send_buffer_size(bytes).ok();
        }
        let outcome = Pin::new(&mut *locked(&self.stream)).poll_write_vectored(context, slices);
        if let Poll::Ready(Ok(bytes)) = outcome {
            self.connection.note_moved(bytes);
        }
        self.connection.note_write(outcome)
    }

    /// Otherwise hyper would copy each block into a buffer of its own.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *locked(&self.stream)).poll_flush(context)
    }

    /// Closing a socket with bytes unread resets it, and a client that is still sending then never
    /// reads its refusal. One buffer is dropped in each poll, so a stranger's body waits for its turns.
    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, connection, lingering, .. } = &mut *self;
        let stream = &mut *locked(stream);
        if lingering.is_none() {
            ready!(Pin::new(&mut *stream).poll_shutdown(context))?;
        }
        let until = lingering.get_or_insert_with(|| Box::pin(sleep(STALL)));
        if !locked(&connection.activity).has_unread_body || until.as_mut().poll(context).is_ready()
        {
            return Poll::Ready(Ok(()));
        }
        let mut unread = [std::mem::MaybeUninit::uninit(); BUFFER_BYTES];
        let mut unread = ReadBuf::uninit(&mut unread);
        ready!(Pin::new(stream).poll_read(context, &mut unread))?;
        if unread.filled().is_empty() {
            return Poll::Ready(Ok(()));
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}
