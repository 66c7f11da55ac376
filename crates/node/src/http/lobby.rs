//! Keeping the kernel's queue of new connections empty, so that the token's holder can always join it.
//!
//! The kernel drops connections that find that queue full, whoever's they are, and each is tried again
//! only after a second or more. So a thread of its own accepts them all, and looks at what they have sent
//! without reading it. Those that show the token are served first. The others wait in order, and in a
//! flood the oldest are closed, which takes a fraction of the time that an answer would.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{JoinHandle, sleep};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::sync::Notify;

use super::access::hash_of_token;
use super::locked;
use crate::shed::{Shed, ShedCounts};

/// So many connections wait here at most.
pub const MAX_GUESTS: usize = 1024;

/// So many strangers in a row are a flood. Nobody is closed for fewer, however small the lobby is.
const FLOOD: usize = 1024;

/// If a flood brings so many with no pause, so many more threads accept it. Closing a connection
/// costs about what making it does, so they keep up with as many busy cores.
const BEHIND_AFTER: usize = 256;
const HELPERS: usize = 3;

/// A connection that has yet to finish its request is never closed sooner than this. A client
/// writes well within that. Its time in the kernel's queue counts, or a small lobby would turn over too slowly.
const GRACE: Duration = Duration::from_millis(10);

/// The token is looked for in so much of the first request.
const PEEK_BYTES: usize = 2048;

/// How often a full lobby looks whether there is room.
const FULL_PAUSE: Duration = Duration::from_millis(1);

/// After a failure to accept, which usually means no descriptors, trying again at once would spin.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Where shutting the listener down does not wake the thread, it ends within this.
const IDLE_POLL: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// The listener is closed when this is dropped.
pub struct Lobby {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    listener: TcpListener,
    token: blake3::Hash,
    capacity: usize,
    waiting: Mutex<Waiting>,
    has_guest: Notify,
    /// Whether a flood comes faster than one thread takes it.
    is_behind: AtomicBool,
    is_closed: AtomicBool,
    shed: ShedCounts,
}

#[derive(Default)]
struct Waiting {
    trusted: VecDeque<TcpStream>,
    /// Each with the time when it was accepted.
    others: VecDeque<(TcpStream, Instant)>,
    /// How many of those have come since there were none.
    in_a_row: usize,
}

/// What a connection has sent so far.
#[derive(PartialEq, Eq)]
enum Shown {
    Token,
    NoToken,
    TooLittle,
    Gone,
}

impl Lobby {
    /// So many connections may wait in it. The listener must not block.
    pub fn open(
        listener: TcpListener,
        token: blake3::Hash,
        capacity: usize,
        shed: ShedCounts,
    ) -> io::Result<Self> {
        let shared = Arc::new(Shared::new(listener, token, capacity, shed));
        let (thread, theirs) = (std::thread::Builder::new(), shared.clone());
        Ok(Self {
            shared,
            thread: Some(thread.name("swell-lobby".into()).spawn(move || theirs.run())?),
        })
    }

    /// The next connection to serve. It does not block.
    pub async fn next(&self) -> TcpStream {
        loop {
            if let Some(stream) = self.shared.take() {
                return stream;
            }
            self.shared.has_guest.notified().await;
        }
    }
}

impl Drop for Lobby {
    fn drop(&mut self) {
        self.shared.is_closed.store(true, Ordering::Relaxed);
        socket2::SockRef::from(&self.shared.listener).shutdown(Shutdown::Both).ok();
        self.thread.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn new(listener: TcpListener, token: blake3::Hash, capacity: usize, shed: ShedCounts) -> Self {
        let (waiting, has_guest, is_behind, is_closed) = Default::default();
        Self { listener, token, capacity, waiting, has_guest, is_behind, is_closed, shed }
    }

    fn take(&self) -> Option<TcpStream> {
        let mut waiting = locked(&self.waiting);
        if !waiting.trusted.is_empty() || self.is_behind.load(Ordering::Relaxed) {
            return waiting.trusted.pop_front();
        }
        if waiting.others.len() <= 1 {
            waiting.in_a_row = 0;
        }
        Some(waiting.others.pop_front()?.0)
    }

    fn run(&self) {
        while !self.is_closed.load(Ordering::Relaxed) {
            if !(0..BEHIND_AFTER).all(|_| self.accept()) {
                poll(&mut [PollFd::new(&self.listener, PollFlags::IN)], Some(&IDLE_POLL)).ok();
            } else if locked(&self.waiting).in_a_row >= FLOOD {
                self.catch_up();
            }
        }
    }

    /// Empties the kernel's queue with more threads. Answers to strangers would take their cores.
    fn catch_up(&self) {
        self.is_behind.store(true, Ordering::Relaxed);
        let drain = || while self.accept() {};
        std::thread::scope(|scope| {
            for _ in 0..HELPERS {
                std::thread::Builder::new().spawn_scoped(scope, drain).ok();
            }
            drain();
        });
        self.is_behind.store(false, Ordering::Relaxed);
        self.has_guest.notify_one();
    }

    /// Takes one connection from the kernel once there is room, and says whether there was one.
    fn accept(&self) -> bool {
        while !self.is_closed.load(Ordering::Relaxed) {
            if !self.make_room() {
                sleep(FULL_PAUSE);
                continue;
            }
            match self.listener.accept() {
                Ok((stream, _)) if stream.set_nonblocking(true).is_ok() => {
                    self.place(stream);
                    return true;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                _ if self.is_closed.load(Ordering::Relaxed) => {}
                _ => {
                    self.shed.count(Shed::Accept);
                    sleep(ACCEPT_PAUSE);
                    break;
                }
            }
        }
        false
    }

    fn place(&self, stream: TcpStream) {
        match self.look_at(&stream) {
            Shown::Gone => return,
            Shown::Token => locked(&self.waiting).trusted.push_back(stream),
            Shown::NoToken | Shown::TooLittle => {
                let mut waiting = locked(&self.waiting);
                waiting.others.push_back((stream, Instant::now()));
                waiting.in_a_row += 1;
                if self.is_behind.load(Ordering::Relaxed) {
                    return;
                }
            }
        }
        self.has_guest.notify_one();
    }

    /// Says whether there is room for one more, after closing the oldest stranger if this is a flood.
    fn make_room(&self) -> bool {
        loop {
            let mut waiting = locked(&self.waiting);
            if waiting.trusted.len() + waiting.others.len() < self.capacity {
                return true;
            }
            // While it is behind no stranger is served, so only closing one makes room.
            let is_flood = waiting.in_a_row >= FLOOD || self.is_behind.load(Ordering::Relaxed);
            let Some((stream, since)) = waiting.others.pop_front_if(|_| is_flood) else {
                return false;
            };
            drop(waiting);
            match self.look_at(&stream) {
                Shown::Token => locked(&self.waiting).trusted.push_back(stream),
                Shown::TooLittle if since.elapsed() < GRACE && least_age(&stream) < GRACE => {
                    locked(&self.waiting).others.push_front((stream, since));
                    self.has_guest.notify_one();
                    return false;
                }
                _ => {
                    self.shed.count(Shed::Stranger);
                    continue;
                }
            }
            self.has_guest.notify_one();
        }
    }

    fn look_at(&self, stream: &TcpStream) -> Shown {
        let mut buffer = [0; PEEK_BYTES];
        let sent = match stream.peek(&mut buffer) {
            Ok(bytes @ 1..) => &buffer[..bytes],
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Shown::TooLittle,
            _ => return Shown::Gone,
        };
        for line in sent.split_inclusive(|&byte| byte == b'\n').filter(|it| it.ends_with(b"\n")) {
            match line.split_at_checked(b"authorization:".len()) {
                Some((name, value)) if name.eq_ignore_ascii_case(b"authorization:") => {
                    let is_right = hash_of_token(value.trim_ascii()) == Some(self.token);
                    return if is_right { Shown::Token } else { Shown::NoToken };
                }
                _ if line == b"\r\n" => return Shown::NoToken,
                _ => {}
            }
        }
        Shown::TooLittle
    }
}

/// How long ago a connection was made at least, if nothing has been written to it.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no crate of ours wraps this call")]
fn least_age(stream: &TcpStream) -> Duration {
    use std::os::fd::AsRawFd;

    /// The kernel counts in ticks of up to this.
    const TICK: Duration = Duration::from_millis(10);
    let mut bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct has only integers, and the kernel writes no more than its `bytes`. A failure leaves the zeros.
    let info = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, place) = (stream.as_raw_fd(), (&raw mut info).cast());
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut bytes);
        info
    };
    Duration::from_millis(info.tcpi_last_data_sent.into()).saturating_sub(TICK)
}

#[cfg(not(target_os = "linux"))]
fn least_age(_: &TcpStream) -> Duration {
    Duration::ZERO
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::SocketAddr;

    use super::*;
    use crate::http::Server;

    const TOKEN: &str = "the token of this test";
    const REQUEST: &str = "GET / HTTP/1.1\r\nauthorization: Bearer the token of this test\r\n\r\n";

    fn lobby(capacity: usize) -> (Lobby, SocketAddr) {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), TOKEN).unwrap();
        let (address, token) = (server.local_addr().unwrap(), server.tokens.unwrap().full);
        (Lobby::open(server.listener, token, capacity, ShedCounts::default()).unwrap(), address)
    }

    fn connect(address: SocketAddr, request: &str) -> TcpStream {
        let stream = TcpStream::connect_timeout(&address, Duration::from_secs(20));
        let mut stream = stream.expect("the kernel's queue stays full");
        // A stranger's may have been closed already.
        stream.write_all(request.as_bytes()).ok();
        stream
    }

    /// That nobody takes any stands for strangers that connect faster than they can be answered.
    #[tokio::test]
    async fn strangers_that_keep_connecting_leave_room_for_the_token_which_is_served_first() {
        let (lobby, address) = lobby(32);
        locked(&lobby.shared.waiting).in_a_row = FLOOD;
        let wrong = REQUEST.replace("this", "that");
        for request in ["GET / HTTP/1.1\r\n\r\n", &wrong, "GET /"]
            .iter()
            .cycle()
            .take(2 * crate::http::BACKLOG as usize)
        {
            connect(address, request);
        }
        let _chain = connect(address, REQUEST);
        while locked(&lobby.shared.waiting).trusted.is_empty() {
            connect(address, &wrong);
        }
        let mut request = [0; REQUEST.len()];
        lobby.next().await.read_exact(&mut request).unwrap();
        assert_eq!(request, REQUEST.as_bytes());
        drop(lobby);
        assert!(TcpStream::connect(address).is_err());
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_small_lobby_does_not_wait_for_strangers_that_have_had_their_time_in_the_kernels_queue() {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), TOKEN).unwrap();
        let (address, token) = (server.local_addr().unwrap(), server.tokens.unwrap().full);
        let lobby = Shared::new(server.listener, token, 1, ShedCounts::default());
        locked(&lobby.waiting).in_a_row = FLOOD;
        let strangers = ["", "GET /"].repeat(5).into_iter().map(|it| connect(address, it));
        let strangers = Vec::from_iter(strangers);
        sleep(10 * GRACE);
        for mut stranger in &strangers {
            stranger.write_all(b"x").unwrap();
            while !lobby.accept() {}
            assert!(lobby.make_room(), "it waits again");
        }
    }

    #[test]
    fn a_lobby_that_falls_behind_just_as_a_flood_seems_over_still_makes_room() {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), TOKEN).unwrap();
        let (address, token) = (server.local_addr().unwrap(), server.tokens.unwrap().full);
        let lobby = Shared::new(server.listener, token, 1, ShedCounts::default());
        lobby.is_behind.store(true, Ordering::Relaxed);
        let _stranger = connect(address, "GET / HTTP/1.1\r\n\r\n");
        while !lobby.accept() {}
        sleep(2 * GRACE);
        assert!(lobby.take().is_none() && lobby.make_room());
    }

    #[tokio::test]
    async fn a_burst_that_the_kernel_would_have_held_loses_nobody() {
        let (lobby, address) = lobby(4);
        let burst = Vec::from_iter((0..100).map(|_| connect(address, "")));
        sleep(3 * GRACE);
        for stream in burst {
            assert_eq!(lobby.next().await.peer_addr().unwrap(), stream.local_addr().unwrap());
        }
    }
}
