//! Wakes a receiver when a datagram is due, and not when the kernel has it.
//!
//! A datagram is in its receiver's socket long before it has crossed the emulated path. A node that slept on that socket
//! would wake twice for it, and a real one wakes once. So it sleeps on a bell, and writes on the board when it will wake
//! anyway. A sender rings only if that is too late, and otherwise leaves the time at which its datagram is due.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr as Name, UnixDatagram};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use crate::testnet::board::{Alarm, Board};
use crate::testnet::setup::Setup;

/// A receiver is woken once this much is unread, which even the least buffer that kernels give holds.
const MAX_UNREAD_BYTES: u64 = 100_000;
/// What the kernel charges a socket for each burst, besides its bytes.
const BURST_BYTES: u64 = 1024;
/// The time at which a receiver that is awake will wake.
const AWAKE: u64 = 0;

pub struct Bell {
    socket: UnixDatagram,
    index: usize,
    board: Arc<Board>,
    /// Each validator's address, after which its bell is named.
    addresses: Vec<SocketAddr>,
}

fn name(address: SocketAddr) -> io::Result<Name> {
    Name::from_abstract_name(format!("swell-bell-{address}"))
}

impl Bell {
    /// A validator has one only if every sender will ring it. Another machine cannot, and another build may not.
    pub fn of(setup: &Setup, index: usize, board: Arc<Board>) -> Option<Self> {
        let validators = 0..setup.plan.validators.len();
        if setup.upgrade_to.is_some() || !validators.clone().all(|it| setup.is_local(it)) {
            return None;
        }
        let addresses = Vec::from_iter(validators.map(|it| setup.address(it)));
        let socket = name(addresses[index]).and_then(|name| UnixDatagram::bind_addr(&name));
        let socket = socket.expect("only the holder of a port binds its bell");
        socket.set_nonblocking(true).ok()?;
        Some(Self { socket, index, board, addresses })
    }

    /// Readable when it has been rung.
    pub fn fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// A burst has been sent to `peer`, and is `due` there at the earliest.
    pub fn announce(&self, peer: usize, due: Duration, bytes: usize) {
        let word = |word| self.board.alarm(peer, word);
        let bytes = bytes as u64 + BURST_BYTES;
        let is_filling =
            word(Alarm::UnreadBytes).fetch_add(bytes, SeqCst) + bytes > MAX_UNREAD_BYTES;
        let due = due.as_nanos() as u64;
        word(Alarm::FirstDue).fetch_min(due, SeqCst);
        let needed_at = if is_filling { AWAKE } else { due };
        let rouse = |wakes_at| (wakes_at > needed_at).then_some(AWAKE);
        if word(Alarm::WakesAt).fetch_update(SeqCst, SeqCst, rouse).is_ok() {
            // The peer may be dead.
            name(self.addresses[peer]).and_then(|name| self.socket.send_to_addr(&[0], &name)).ok();
        }
    }

    /// The receiver is about to read its socket. Gives the time at which the first datagram there is due.
    pub fn on_reading(&self) -> Duration {
        let word = |word| self.board.alarm(self.index, word);
        word(Alarm::WakesAt).store(AWAKE, SeqCst);
        word(Alarm::UnreadBytes).store(0, SeqCst);
        Duration::from_nanos(word(Alarm::FirstDue).swap(u64::MAX, SeqCst))
    }

    /// The receiver is about to sleep `until` this time. Gives the time at which it must wake.
    pub fn arm(&self, until: Duration) -> Duration {
        let word = |word| self.board.alarm(self.index, word);
        let until = word(Alarm::FirstDue).load(SeqCst).min(until.as_nanos() as u64);
        word(Alarm::WakesAt).store(until, SeqCst);
        // A sender may have taken it for awake meanwhile.
        let is_filling = word(Alarm::UnreadBytes).load(SeqCst) > MAX_UNREAD_BYTES;
        let until = word(Alarm::FirstDue).load(SeqCst).min(until);
        Duration::from_nanos(if is_filling { AWAKE } else { until })
    }

    pub fn silence(&self) {
        self.socket.recv(&mut [0]).ok();
    }
}
