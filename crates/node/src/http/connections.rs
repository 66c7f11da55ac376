//! Accepting connections, so that no crowd of them can use up descriptors or lock others out.
//!
//! A connection starts in the strangers' pool, and moves to the trusted pool with its first request
//! that shows the token. A full pool never refuses a newcomer. It closes its quietest member instead,
//! so merely holding connections open gains nothing, and a stranger can only displace strangers.
//!
//! All connections share a thread. So after its first request a stranger is served only in its turn,
//! and the turns of all strangers together come at a bounded rate.
//!
//! A connection that the node ends still brings its client the last word. After a refusal the rest of the
//! body is read and dropped, and a stream of events has room kept for a last `lagged`.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use futures_util::FutureExt;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, Sleep, sleep, sleep_until};

use super::lobby::{ACCEPT_PAUSE, Lobby, MAX_GUESTS};
use super::{SEND_BUFFER_BYTES, locked};
use crate::Node;
use crate::shed::{Shed, ShedCounts};

/// The most connections in each of the API's two pools: many times a backlog of 100 blocks.
pub const MAX_API_POOL: usize = 2048;

/// The most connections from monitors, of which an operator has a few.
pub const MAX_MONITOR_POOL: usize = 64;

/// A pool takes at most one in this many of the process's descriptors. So does the lobby, in the second,
/// out of the strangers' share. Three pools then leave two fifths of them to the disk and the rest.
const DESCRIPTORS_PER_CONNECTION: u64 = 5;
const DESCRIPTORS_PER_GUEST: u64 = 16;

/// Accepting pauses when this many evicted connections have yet to close.
const MAX_CLOSING: usize = 8;

/// How long a client may take to send a request's head, or may leave a transfer standing still.
/// That is far more than a live client on the same host needs.
pub const STALL: Duration = Duration::from_secs(10);

/// The node itself may have been paused. So what a client has done meanwhile gets this long to be seen.
pub const LAST_LOOK: Duration = Duration::from_millis(100);

/// How long a trusted connection may be silent, while it waits for no answer.
const TRUSTED_IDLE: Duration = Duration::from_secs(11 * 60);

/// How often a client whose request waits is looked for.
const LOOK: Duration = Duration::from_secs(2);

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
    pools: Arc<Pools>,
    activity: Mutex<Activity>,
    evicted: watch::Sender<bool>,
}

struct Activity {
    is_trusted: bool,
    is_streaming: bool,
    /// Whether a request with the token waits for its answer.
    is_waiting: bool,
    /// Whether its last request has a body. If not, whatever is unread was sent ahead.
    has_body: bool,
    /// Whether its last request had a body and was refused, perhaps before all of that had come.
    is_refused: bool,
    /// When it was accepted, or last took some of an answer. Bytes that it sends do not count, or a
    /// request that drips in could last for ever.
    active_at: Instant,
    /// Since when it has taken nothing of an answer that is waiting.
    blocked_since: Option<Instant>,
}

impl Connection {
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Notes a request that has shown the token.
    pub fn trust(self: &Arc<Self>) {
        let mut activity = locked(&self.activity);
        activity.active_at = Instant::now();
        (activity.is_streaming, activity.is_waiting) = (false, true);
        let was_trusted = std::mem::replace(&mut activity.is_trusted, true);
        drop(activity);
        if !was_trusted && locked(&self.pools.strangers).remove(&self.id).is_some() {
            self.pools.admit(&self.pools.trusted, self, Shed::Connection);
        }
    }

    /// Notes that it carries an event stream. Those are quiet by nature, so they are evicted last.
    pub fn mark_streaming(&self) {
        locked(&self.activity).is_streaming = true;
    }

    /// Closes the connection. A request that has no answer yet is first refused.
    pub fn evict(&self) {
        self.evicted.send_replace(true);
    }

    pub async fn evicted(&self) {
        self.evicted.subscribe().wait_for(|&evicted| evicted).await.ok();
    }

    fn is_trusted(&self) -> bool {
        locked(&self.activity).is_trusted
    }

    fn is_streaming(&self) -> bool {
        locked(&self.activity).is_streaming
    }

    fn send_buffer_bytes(&self) -> usize {
        let is_open_stream = self.is_streaming() && !*self.evicted.borrow();
        if is_open_stream { STREAM_BUFFER_BYTES } else { SEND_BUFFER_BYTES }
    }

    /// Drives its conversation, which has had so many `requests`.
    async fn take_turns(&self, mut http: Pin<&mut impl Future>, requests: &AtomicUsize) {
        for polls in 1usize.. {
            if !self.is_trusted() && (polls > FIRST_POLLS || requests.load(Ordering::Relaxed) > 1) {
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
    async fn abandoned(&self, stream: &Mutex<TcpStream>) {
        loop {
            sleep(LOOK).await;
            let (stream, activity) = (locked(stream), locked(&self.activity));
            if !activity.is_waiting {
                continue;
            }
            let readiness = stream.ready(Interest::READABLE).now_or_never();
            if readiness.is_some_and(|it| it.is_ok_and(|it| it.is_read_closed())) {
                return;
            }
            let is_far_ahead = !activity.has_body
                && rustix::io::ioctl_fionread(&*stream).is_ok_and(|it| it >= FAR_AHEAD_BYTES);
            let is_between_answers = activity.blocked_since.is_none();
            if is_far_ahead
                && is_between_answers
                && stream.try_write(INTERIM).is_ok_and(|written| written < INTERIM.len())
            {
                return;
            }
        }
    }

    fn deadline(&self) -> (Instant, Shed) {
        let activity = locked(&self.activity);
        match activity.blocked_since {
            Some(since) => (since + STALL, Shed::SlowReader),
            None if activity.is_waiting => (Instant::now() + TRUSTED_IDLE, Shed::Idle),
            None if activity.is_trusted => (activity.active_at + TRUSTED_IDLE, Shed::Idle),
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

type Pool = Mutex<HashMap<u64, Arc<Connection>>>;

struct Pools {
    max_strangers: usize,
    max_trusted: usize,
    strangers: Pool,
    trusted: Pool,
    /// How many turns strangers have had. They queue for its lock, which is fair.
    turns: tokio::sync::Mutex<u64>,
    shed: ShedCounts,
}

impl Pools {
    fn admit(&self, pool: &Pool, newcomer: &Arc<Connection>, reason: Shed) {
        let mut members = locked(pool);
        let is_trusted = std::ptr::eq(pool, &self.trusted);
        if members.len() >= if is_trusted { self.max_trusted } else { self.max_strangers } {
            let quietest = members.values().min_by_key(|member| {
                let activity = locked(&member.activity);
                (activity.is_streaming, activity.active_at)
            });
            if let Some(member) = quietest.map(|m| m.id).and_then(|id| members.remove(&id)) {
                member.evict();
                self.shed.count(reason);
            }
        }
        members.insert(newcomer.id, newcomer.clone());
    }
}

/// Where new connections come from. Monitors have no token by which a lobby could tell them apart.
pub enum Door {
    Api(Lobby),
    Monitor(TcpListener),
}

impl Door {
    pub fn open(
        listener: std::net::TcpListener,
        token: Option<blake3::Hash>,
        node: &Node,
    ) -> io::Result<Self> {
        let capacity = Shares::of(descriptors(), MAX_API_POOL, true).guests;
        match token {
            Some(token) => {
                Lobby::open(listener, token, capacity, node.0.shed.clone()).map(Self::Api)
            }
            None => TcpListener::from_std(listener).map(Self::Monitor),
        }
    }

    async fn next(&self) -> io::Result<TcpStream> {
        match self {
            Self::Api(lobby) => TcpStream::from_std(lobby.next().await),
            Self::Monitor(listener) => Ok(listener.accept().await?.0),
        }
    }
}

fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// How many connections the lobby and the two pools may hold.
struct Shares {
    guests: usize,
    strangers: usize,
    trusted: usize,
}

impl Shares {
    fn of(descriptors: u64, max_pool: usize, has_lobby: bool) -> Self {
        let at_most = |share: u64, max: usize| share.clamp(1, max as u64) as usize;
        let guests = at_most(descriptors / DESCRIPTORS_PER_GUEST, MAX_GUESTS);
        let guests = if has_lobby { guests } else { 0 };
        let pool = descriptors / DESCRIPTORS_PER_CONNECTION;
        let strangers = at_most(pool.saturating_sub(guests as u64), max_pool);
        Self { guests, strangers, trusted: at_most(pool, max_pool) }
    }
}

/// Serves `router` until the node stops, with at most `max_pool` connections in each pool.
pub async fn serve(door: Door, router: Router, max_pool: usize, node: Node) {
    let shares = Shares::of(descriptors(), max_pool, matches!(door, Door::Api(_)));
    let pools = Arc::new(Pools {
        max_strangers: shares.strangers,
        max_trusted: shares.trusted,
        strangers: Pool::default(),
        trusted: Pool::default(),
        turns: Default::default(),
        shed: node.0.shed.clone(),
    });
    let mut tasks = JoinSet::new();
    let accepting = async {
        for id in 0.. {
            while tasks.try_join_next().is_some() {}
            let members = locked(&pools.strangers).len() + locked(&pools.trusted).len();
            if tasks.len() >= members + MAX_CLOSING {
                tasks.join_next().await;
            }
            let Ok(stream) = door.next().await else {
                pools.shed.count(Shed::Accept);
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            tasks.spawn(converse(Socket::admit(stream, id, &pools), router.clone(), node.clone()));
            // A flood must not evict this connection before its first request has been read.
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = accepting => {}
        () = node.stopped() => {}
    }
    drop(door);
    tokio::time::timeout(GRACE, tasks.join_all()).await.ok();
}

/// Answers one connection's requests.
async fn converse(socket: Socket, router: Router, node: Node) {
    let (connection, stream) = (socket.connection.clone(), socket.stream.clone());
    let router = TowerToHyperService::new(router);
    let requests = AtomicUsize::new(0);
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        request.extensions_mut().insert(connection.clone());
        // A turn is for one request, however many have been sent ahead.
        let must_wait = requests.fetch_add(1, Ordering::Relaxed) > 0 && !connection.is_trusted();
        let (has_body, connection) = (!request.body().is_end_stream(), &connection);
        locked(&connection.activity).has_body = has_body;
        let answer = router.call(request);
        async move {
            if must_wait {
                tokio::task::yield_now().await;
            }
            answer.await.inspect(|answer| {
                let mut activity = locked(&connection.activity);
                (activity.is_waiting, activity.active_at) = (false, Instant::now());
                activity.is_refused = has_body && !answer.status().is_success();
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
        () = connection.take_turns(http.as_mut(), &requests) => {}
        reason = connection.overdue() => {
            if connection.is_streaming() {
                connection.evict();
                http.as_mut().graceful_shutdown();
                tokio::time::timeout(STALL, http).await.ok();
            }
            connection.pools.shed.count(reason);
        }
        () = connection.abandoned(&stream) => {}
        // One more poll lets a waiting request write its refusal, if the socket has room.
        () = connection.evicted() => drop(tokio::task::unconstrained(&mut http).now_or_never()),
        () = node.stopped() => {
            http.as_mut().graceful_shutdown();
            http.await.ok();
        }
    }
}

/// A connection's stream. It reports how writes fare, and leaves its pool when it is dropped.
struct Socket {
    stream: Arc<Mutex<TcpStream>>,
    connection: Arc<Connection>,
    send_buffer_bytes: usize,
    /// Once nothing more is written: until when what comes is read and dropped.
    lingering: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    fn admit(stream: TcpStream, id: u64, pools: &Arc<Pools>) -> Self {
        stream.set_nodelay(true).ok();
        let activity = Mutex::new(Activity {
            is_trusted: false,
            is_streaming: false,
            is_waiting: false,
            has_body: false,
            is_refused: false,
            active_at: Instant::now(),
            blocked_since: None,
        });
        let evicted = watch::Sender::new(false);
        let connection = Arc::new(Connection { id, pools: pools.clone(), activity, evicted });
        pools.admit(&pools.strangers, &connection, Shed::Stranger);
        let stream = Arc::new(Mutex::new(stream));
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
        Pin::new(&mut *locked(&self.stream)).poll_read(context, buffer)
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
        if !locked(&connection.activity).is_refused || until.as_mut().poll(context).is_ready() {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_the_node_does_not_make_a_reader_slow() {
        for (pause, has_read) in [(STALL, true), (2 * STALL, true), (2 * STALL, false)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (strangers, trusted, turns, shed) = Default::default();
            let pools = Pools { max_strangers: 1, max_trusted: 1, strangers, trusted, turns, shed };
            let socket = Socket::admit(stream, 0, &Arc::new(pools));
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

    #[test]
    fn the_api_takes_two_fifths_of_the_descriptors_at_most() {
        for descriptors in 20..20_000 {
            let Shares { guests, strangers, trusted } = Shares::of(descriptors, MAX_API_POOL, true);
            assert!(5 * (guests + strangers).max(trusted) as u64 <= descriptors);
        }
        let Shares { guests, strangers, trusted } = Shares::of(16_384, MAX_API_POOL, true);
        assert_eq!([guests, strangers, trusted], [MAX_GUESTS, MAX_API_POOL, MAX_API_POOL]);
    }
}
