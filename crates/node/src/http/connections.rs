//! Accepting connections, so that no crowd of them can use up descriptors or lock others out.
//!
//! Each is in one of two [`pools`], and all share a thread. So after its first request a stranger is served only in its turn,
//! and the turns of all strangers together come at a bounded rate.
//!
//! A connection that the node ends still brings its client the last word. After an early answer the rest of the
//! body is read and dropped, and a stream of events has room kept for a last `lagged`.

mod pools;
mod refusals;
mod socket;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderValue, header};
use futures_util::FutureExt;
use futures_util::future::select_all;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_rustls::TlsAcceptor;

use self::pools::Pools;
pub use self::pools::{MAX_API_POOL, MAX_MONITOR_POOL, lobby_capacity};
use self::refusals::{Explaining, Watch};
use self::socket::Socket;
use super::access::Access;
use super::doors::{Door, Stream};
use super::lobby::ACCEPT_PAUSE;
use super::{SEND_BUFFER_BYTES, locked};
use crate::handle::Node;
use crate::shed::Shed;

/// Accepting pauses when this many evicted connections have yet to close.
const MAX_CLOSING: usize = 8;

/// How long a client may take to send a request's head, or may leave a transfer standing still.
/// That is far more than a live client on the same host needs.
pub const STALL: Duration = Duration::from_secs(10);

/// A transfer has made progress each time that so many more bytes have moved.
const PROGRESS_BYTES: usize = 32 << 10;

/// The node itself may have been paused. So what a client has done meanwhile gets this long to be seen.
pub const LAST_LOOK: Duration = Duration::from_millis(100);

/// How long a trusted connection may be silent, while it waits for no answer.
const TRUSTED_IDLE: Duration = Duration::from_secs(11 * 60);

/// How often a client whose request waits is looked for.
const LOOK: Duration = Duration::from_secs(2);

/// A client that has closed its sending side may be waiting for its answer, or may have gone. Its request is
/// cancelled after this long. One with no token never waits for the node, and has until [`STALL`].
const HALF_CLOSE_GRACE: Duration = Duration::from_secs(1);

/// hyper can see the end of the stream just before the handler takes the last of a body. After this long, the body
/// counts as cut short.
const BODY_GRACE: Duration = Duration::from_millis(10);

/// How often the kernel is asked how far a remote client has come, while a write is blocked.
const DELIVERY_LOOK: Duration = Duration::from_millis(500);

/// A client that has sent this much ahead of a request that waits may have filled the socket.
const FAR_AHEAD_BYTES: u64 = 32 << 10;

/// HTTP lets this come before any answer, and has clients pass over it.
const INTERIM: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// Requests to this API have a few short headers.
const MAX_HEAD_BYTES: usize = 16 << 10;

/// Each connection's buffer in each direction. A block moves in few system calls, and all
/// strangers together can hold 256 MB at the very most.
const BUFFER_BYTES: usize = 64 << 10;

/// A connection is woken this often for one request that comes in one piece. So much needs no turn,
/// and a client with the token, or a probe, does not queue behind strangers.
const FIRST_POLLS: usize = 6;

/// Strangers get so many turns, and then none for so long: about a tenth of the thread.
const TURNS: (u64, Duration) = (8, Duration::from_millis(1));

/// The kernel's buffer for a stream of events, until that is cut off. The usual one then has room for all
/// that is still to be written.
const STREAM_BUFFER_BYTES: usize = 48 << 10;

/// Once the node has stopped, answers that are still being written get this long.
const GRACE: Duration = Duration::from_secs(1);

/// One client's connection. Handlers find it among their request's extensions.
pub struct Connection {
    id: u64,
    /// True if it has come over TLS, and so may be from any host.
    is_remote: bool,
    stream: Weak<Mutex<Box<dyn Stream>>>,
    pools: Arc<Pools>,
    activity: Mutex<Activity>,
    /// How many requests it has had.
    requests: AtomicUsize,
    evicted: watch::Sender<bool>,
}

struct Activity {
    /// What the last token that it has shown allows.
    access: Option<Access>,
    is_streaming: bool,
    /// Whether a request with the token waits for its answer.
    is_waiting: bool,
    /// True while an answer has begun, and the rest of it waits for the node.
    has_slow_answer: bool,
    /// Whether its last request has a body. If not, whatever is unread was sent ahead.
    has_body: bool,
    /// Follows that body.
    upload: Watch,
    /// True if its last request was answered before all of it had been read.
    has_unread_body: bool,
    /// When it was accepted, or last took some of an answer. Bytes that it sends do not count, or a
    /// request that drips in could last for ever.
    active_at: Instant,
    /// Since when it has taken nothing of an answer that is waiting.
    blocked_since: Option<Instant>,
    /// When it last made progress in either direction, and the bytes that have moved since.
    progress: (Instant, usize),
    /// What the kernel has yet to deliver to a remote client, while a write is blocked.
    undelivered: Option<usize>,
}

/// While this lives, its connection is not idle, however long the node has nothing to write.
pub struct SlowAnswer(Arc<Connection>);

impl Drop for SlowAnswer {
    fn drop(&mut self) {
        let mut activity = locked(&self.0.activity);
        (activity.has_slow_answer, activity.active_at) = (false, Instant::now());
    }
}

impl Connection {
    pub fn begin_slow_answer(self: &Arc<Self>) -> SlowAnswer {
        locked(&self.activity).has_slow_answer = true;
        SlowAnswer(self.clone())
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn is_remote(&self) -> bool {
        self.is_remote
    }

    pub fn access(&self) -> Option<Access> {
        locked(&self.activity).access
    }

    /// When it last completed another [`PROGRESS_BYTES`], or a remote client last acknowledged some.
    pub fn progressed_at(&self) -> Instant {
        locked(&self.activity).progress.0
    }

    /// Where many answers share a slow path, each one's writes are far apart. Only the kernel sees that they move.
    async fn follow_delivery(&self, stream: &Mutex<Box<dyn Stream>>) {
        loop {
            sleep(DELIVERY_LOOK).await;
            let (stream, mut activity) = (locked(stream), locked(&self.activity));
            let undelivered = activity.blocked_since.and_then(|_| stream.undelivered());
            let before = std::mem::replace(&mut activity.undelivered, undelivered);
            if undelivered.is_some() && undelivered < before {
                (activity.blocked_since, activity.progress.0) =
                    (Some(Instant::now()), Instant::now());
            }
        }
    }

    fn note_moved(&self, bytes: usize) {
        let progress = &mut locked(&self.activity).progress;
        progress.1 += bytes;
        if progress.1 >= PROGRESS_BYTES {
            *progress = (Instant::now(), 0);
        }
    }

    /// Notes a request that has shown a token.
    pub fn trust(self: &Arc<Self>, access: Access) {
        let mut activity = locked(&self.activity);
        activity.active_at = Instant::now();
        (activity.is_streaming, activity.is_waiting) = (false, true);
        let was_trusted = activity.access.replace(access).is_some();
        drop(activity);
        if !was_trusted && locked(&self.pools.strangers).remove(&self.id).is_some() {
            self.pools.admit(&self.pools.trusted, self, Shed::Connection);
        }
    }

    /// Notes that it carries an event stream. Those are quiet by nature, so they are evicted last.
    pub fn mark_streaming(&self) {
        locked(&self.activity).is_streaming = true;
    }

    /// Has the kernel wake this thread only once so many bytes can be read. A socket may ignore that.
    pub fn wake_at(&self, bytes: usize) {
        if let Some(stream) = self.stream.upgrade().filter(|_| !self.is_remote) {
            locked(&stream).set_low_water(bytes);
        }
    }

    /// Closes the connection. A request that has no answer yet is first refused.
    pub fn evict(&self) {
        self.evicted.send_replace(true);
    }

    pub async fn evicted(&self) {
        self.evicted.subscribe().wait_for(|&evicted| evicted).await.ok();
    }

    fn is_trusted(&self) -> bool {
        self.access().is_some()
    }

    /// How long its request may go on once nothing more can be read.
    fn half_close_grace(&self) -> Duration {
        let activity = locked(&self.activity);
        match activity.access {
            _ if activity.has_body && !activity.upload.has_ended() => BODY_GRACE,
            Some(_) => HALF_CLOSE_GRACE,
            None => STALL,
        }
    }

    fn is_streaming(&self) -> bool {
        locked(&self.activity).is_streaming
    }

    fn send_buffer_bytes(&self) -> usize {
        // A fixed buffer would limit the rate of a long path, so the kernel sizes a remote client's.
        let is_open_stream = !self.is_remote && self.is_streaming() && !*self.evicted.borrow();
        if is_open_stream { STREAM_BUFFER_BYTES } else { SEND_BUFFER_BYTES }
    }

    /// Drives its conversation.
    async fn take_turns(&self, mut http: Pin<&mut impl Future>) {
        for polls in 1usize.. {
            if !self.is_trusted()
                && (polls > FIRST_POLLS || self.requests.load(Ordering::Relaxed) > 1)
            {
                let mut turns = self.pools.turns.lock().await;
                *turns += 1;
                if turns.is_multiple_of(TURNS.0) {
                    sleep(TURNS.1).await;
                }
            }
            // It is polled once, and this returns when it has asked to be polled again.
            let mut is_polled = false;
            let poll_once = poll_fn(|context| match std::mem::replace(&mut is_polled, true) {
                false => http.as_mut().poll(context).map(|_| true),
                true => Poll::Ready(false),
            });
            if poll_once.await {
                return;
            }
        }
    }

    /// Returns once the client has been silent, or has not read, for too long.
    async fn overdue(&self) -> Shed {
        loop {
            let (deadline, reason) = self.deadline();
            let now = Instant::now();
            if now >= deadline {
                return reason;
            }
            // A write that blocks brings the deadline forward, but never to sooner than this.
            sleep_until(deadline.min(now + STALL)).await;
            sleep(LAST_LOOK).await;
        }
    }

    /// Returns once the client has hung up on a request that waits. hyper sees that by itself only if it
    /// has no further request in its buffer. If the socket is full of those, the end of the stream cannot
    /// come either. The client is then written to, which a dead one's kernel answers with a reset.
    /// Under TLS, the kernel's keepalive does that.
    async fn abandoned(&self, stream: &Mutex<Box<dyn Stream>>) {
        loop {
            sleep(LOOK).await;
            let (stream, activity) = (locked(stream), locked(&self.activity));
            if !(activity.is_waiting || activity.has_slow_answer || activity.is_streaming) {
                continue;
            }
            if stream.has_hung_up() && activity.active_at.elapsed() >= HALF_CLOSE_GRACE {
                return;
            }
            let is_far_ahead = !activity.has_body
                && !self.is_remote
                && rustix::io::ioctl_fionread(&*stream).is_ok_and(|it| it >= FAR_AHEAD_BYTES);
            let is_between_answers = activity.is_waiting && activity.blocked_since.is_none();
            if is_far_ahead
                && is_between_answers
                && SockRef::from(&*stream)
                    .send(INTERIM)
                    .is_ok_and(|written| written < INTERIM.len())
            {
                return;
            }
        }
    }

    fn deadline(&self) -> (Instant, Shed) {
        let activity = locked(&self.activity);
        match activity.blocked_since {
            Some(since) => (since + STALL, Shed::SlowReader),
            None if activity.is_waiting || activity.has_slow_answer => {
                (Instant::now() + TRUSTED_IDLE, Shed::Idle)
            }
            None if activity.access.is_some() => (activity.active_at + TRUSTED_IDLE, Shed::Idle),
            None => (activity.active_at + STALL, Shed::Idle),
        }
    }

    fn note_write<T>(&self, outcome: Poll<T>) -> Poll<T> {
        let mut activity = locked(&self.activity);
        if outcome.is_ready() {
            activity.active_at = Instant::now();
            activity.blocked_since = None;
        } else {
            activity.blocked_since.get_or_insert_with(Instant::now);
        }
        outcome
    }
}

/// Serves `router` until the node stops, with at most `max_pool` connections in each pool.
pub async fn serve(mut doors: Vec<Door>, router: Router, max_pool: usize, node: Node) {
    let has_lobby = doors.iter().any(|door| matches!(door, Door::Loopback(_)));
    let pools = Arc::new(Pools::new(max_pool, has_lobby, node.0.shed.clone()));
    let mut tasks = JoinSet::new();
    let accepting = async {
        for id in 0.. {
            while tasks.try_join_next().is_some() {}
            let members = locked(&pools.strangers).len() + locked(&pools.trusted).len();
            if tasks.len() >= members + MAX_CLOSING {
                tasks.join_next().await;
            }
            // Each door comes first in turn, so that a flood at one does not close the others.
            doors.rotate_left(1);
            let next = select_all(doors.iter_mut().map(|door| Box::pin(door.next()))).await.0;
            let Ok((stream, tls)) = next else {
                pools.shed.count(Shed::Accept);
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let socket = Socket::admit(stream, id, tls.is_some(), &pools);
            tasks.spawn(greet(socket, tls, router.clone(), node.clone()));
            // A flood must not evict this connection before its first request has been read.
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = accepting => {}
        () = node.stopped() => {}
    }
    drop(doors);
    tokio::time::timeout(GRACE, tasks.join_all()).await.ok();
}

/// Makes the TLS handshake, if there is one, in the time that a stranger has for its first request.
async fn greet(socket: Socket, tls: Option<TlsAcceptor>, router: Router, node: Node) {
    let (connection, stream) = (socket.connection.clone(), socket.stream.clone());
    let Some(tls) = tls else { return converse(socket, connection, stream, router, node).await };
    let (mut handshake, mut secured) = (tls.accept(socket), None);
    {
        let shaking = pin!(async { secured = (&mut handshake).await.ok() });
        tokio::select! {
            () = connection.take_turns(shaking) => {}
            reason = connection.overdue() => connection.pools.shed.count(reason),
            () = connection.evicted() => {}
            () = node.stopped() => {}
        }
    }
    if let Some(secured) = secured {
        Box::pin(converse(secured, connection, stream, router, node)).await;
    }
}

/// Answers one connection's requests, which come through `socket` from `stream`.
async fn converse(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    connection: Arc<Connection>,
    stream: Arc<Mutex<Box<dyn Stream>>>,
    router: Router,
    node: Node,
) {
    let router = TowerToHyperService::new(router);
    let (socket, answers) = Explaining::new(socket, connection.clone());
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(connection.clone());
        // A turn is for one request, however many have been sent ahead.
        let must_wait =
            connection.requests.fetch_add(1, Ordering::Relaxed) > 0 && !connection.is_trusted();
        let (has_body, connection) = (!request.body().is_end_stream(), &connection);
        let (upload, answers) = (Watch::default(), answers.clone());
        {
            let mut activity = locked(&connection.activity);
            (activity.has_body, activity.upload) = (has_body, upload.clone());
        }
        let answer = router.call(request.map(|body| upload.clone().follow(body)));
        async move {
            if must_wait {
                tokio::task::yield_now().await;
            }
            answer.await.map(|mut answer| {
                let mut activity = locked(&connection.activity);
                (activity.is_waiting, activity.active_at) = (false, Instant::now());
                activity.has_unread_body = has_body && !upload.has_ended();
                if activity.has_unread_body {
                    answer
                        .headers_mut()
                        .insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                answer.map(|body| answers.follow(body))
            })
        }
    });
    let mut http = pin!(
        http1::Builder::new()
            .max_header_size(MAX_HEAD_BYTES)
            .max_buf_size(BUFFER_BYTES)
            .serve_connection(TokioIo::new(socket), service)
    );
    tokio::select! {
        () = connection.take_turns(http.as_mut()) => {}
        reason = connection.overdue() => {
            if connection.is_streaming() {
                connection.evict();
                http.as_mut().graceful_shutdown();
                tokio::time::timeout(STALL, http).await.ok();
            }
            connection.pools.shed.count(reason);
        }
        () = connection.abandoned(&stream) => {}
        () = connection.follow_delivery(&stream), if connection.is_remote => {}
        // One more poll lets a waiting request write its refusal, if the socket has room.
        () = connection.evicted() => drop(tokio::task::unconstrained(&mut http).now_or_never()),
        () = node.stopped() => {
            http.as_mut().graceful_shutdown();
            http.await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_node_does_not_make_a_reader_slow() {
        for (pause, has_read) in [(STALL, true), (2 * STALL, true), (2 * STALL, false)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let pools = Pools::new(1, false, Default::default());
            let socket = Socket::admit(Box::new(stream), 0, false, &Arc::new(pools));
            let connection = &socket.connection;
            _ = connection.note_write(Poll::<()>::Pending);
            let mut overdue = pin!(connection.overdue());
            assert!(overdue.as_mut().now_or_never().is_none());
            tokio::time::advance(pause + LAST_LOOK / 10).await;
            assert!(overdue.as_mut().now_or_never().is_none());
            _ = connection.note_write(if has_read { Poll::Ready(()) } else { Poll::Pending });
            assert_eq!(tokio::time::timeout(STALL / 10, overdue).await.is_err(), has_read);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_not_idle_while_its_answer_waits_for_the_node() {
        let pools = Pools::new(1, false, Default::default());
        let (stream, _client) = tokio::net::UnixStream::pair().unwrap();
        let socket = Socket::admit(Box::new(stream), 0, false, &Arc::new(pools));
        let overdue = || tokio::time::timeout(2 * TRUSTED_IDLE, socket.connection.overdue());
        let answer = socket.connection.begin_slow_answer();
        assert!(overdue().await.is_err());
        drop(answer);
        assert!(overdue().await.is_ok());
    }
}
