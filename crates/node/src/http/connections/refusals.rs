//! Refusals of requests that have not been read to their end.
//!
//! hyper ends such a connection without saying so in the answer. And it answers a head that it cannot parse
//! by itself, with no body. It also drops a request whose client has closed its sending side, as `nc -N` does.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::StatusCode;
use bytes::{Buf, Bytes};
use hyper::body::{Body, Frame, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use super::{Connection, MAX_HEAD_BYTES};
use crate::http::locked;
use crate::http::model::Problem;

/// Follows some bodies.
#[derive(Clone, Default)]
pub struct Watch(Arc<AtomicBool>);

impl Watch {
    pub fn follow<B>(self, body: B) -> Watched<B> {
        Watched(body, self)
    }

    /// Whether one of them has been read to its end.
    pub fn has_ended(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

pub struct Watched<B>(B, Watch);

impl<B: Body + Unpin> Body for Watched<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let frame = ready!(Pin::new(&mut self.0).poll_frame(context));
        self.1.0.fetch_or(frame.is_none() || self.0.is_end_stream(), Ordering::Relaxed);
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

/// A socket that gives hyper's own answers a body. Those are all that is written while no answer of the router is under way.
pub struct Explaining<S> {
    socket: S,
    connection: Arc<Connection>,
    /// The router has one clone, and each of its answers another.
    answers: Watch,
    /// How many requests had been answered in full at the last flush.
    flushed: usize,
    unwritten: Bytes,
    /// When the stream ended, and a timer until which that is kept from hyper, so that it goes on with its answer.
    grace: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl<S: AsyncWrite + Unpin> Explaining<S> {
    pub fn new(socket: S, connection: Arc<Connection>) -> (Self, Watch) {
        let (answers, unwritten) = (Watch::default(), Bytes::new());
        (
            Self {
                socket,
                connection,
                answers: answers.clone(),
                flushed: 0,
                unwritten,
                grace: None,
            },
            answers,
        )
    }

    fn requests(&self) -> usize {
        self.connection.requests.load(Ordering::Relaxed)
    }
}

/// The answer with a body, in place of one that begins with `head`.
fn explain(head: &[u8]) -> Option<Bytes> {
    let status = StatusCode::from_bytes(head.split(|&byte| byte == b' ').nth(1)?).ok()?;
    let message = match status {
        StatusCode::BAD_REQUEST => "this is no HTTP request; check its path and headers".into(),
        _ => format!("the request's head is too long; send {MAX_HEAD_BYTES} bytes at most"),
    };
    let body =
        serde_json::to_string(&Problem { reason: None, error: "bad_request".into(), message })
            .ok()?;
    let headers = "connection: close\r\ncontent-type: application/json\r\ncontent-length";
    Some(format!("HTTP/1.1 {status}\r\n{headers}: {}\r\n\r\n{body}", body.len()).into())
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Explaining<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let outcome = ready!(Pin::new(&mut self.socket).poll_read(context, buffer));
        // Under TLS, an end that the client has not announced is an error.
        let has_ended = match &outcome {
            Ok(()) => buffer.filled().len() == before && buffer.remaining() > 0,
            Err(error) => error.kind() == io::ErrorKind::UnexpectedEof,
        };
        if has_ended && self.flushed < self.requests() {
            let (ended_at, timer) = self
                .grace
                .take()
                .unwrap_or_else(|| (Instant::now(), Box::pin(sleep(Duration::ZERO))));
            let until = ended_at + self.connection.half_close_grace();
            let (_, timer) = self.grace.insert((ended_at, timer));
            timer.as_mut().reset(until);
            ready!(timer.as_mut().poll(context));
        }
        Poll::Ready(outcome)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Explaining<S> {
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
        if self.flushed == self.requests()
            && let [head] = slices
            && let Some(answer) = explain(head)
        {
            self.unwritten = answer;
            locked(&self.connection.activity).has_unread_body = true;
            return Poll::Ready(Ok(head.len()));
        }
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    /// hyper flushes only once it has written all that it holds.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if Arc::strong_count(&self.answers.0) <= 2 {
            self.flushed = self.requests();
            if self.grace.take().is_some() {
                context.waker().wake_by_ref();
            }
        }
        let Self { socket, unwritten, .. } = &mut *self;
        while !unwritten.is_empty() {
            match ready!(Pin::new(&mut *socket).poll_write(context, unwritten))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => unwritten.advance(written),
            }
        }
        Pin::new(socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
