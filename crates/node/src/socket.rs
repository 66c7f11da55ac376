//! The seam under QUIC: something that moves UDP datagrams.
//!
//! The network thread works in turns. It receives what has come, sends what is ready, flushes, and
//! sleeps until the descriptor is readable or something is due. No method may block.

#[cfg(target_os = "linux")]
mod marked;

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use bytes::BytesMut;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};

/// What the node asks of the kernel for each direction: a tenth of a second at 500 Mbps, with the
/// kernel's bookkeeping. The kernel may give less; see [`UdpSocket::receive_buffer_bytes`].
pub const SOCKET_BUFFER_BYTES: usize = 8 << 20;

/// The most that the kernel hands over in one piece, when it merges a peer's datagrams.
const MERGED_BYTES: usize = 1 << 16;

/// One read should bring about this much, which is still in the processor's cache when it is decrypted.
const READ_BYTES: usize = 200_000;

/// The UDP payload that every path must carry: IPv6's minimum MTU, less the IP and UDP headers.
pub(crate) const BASE_DATAGRAM_BYTES: usize = 1280 - 48;

/// True if a send failed because the datagram exceeds the MTU of the interface or the route.
pub(crate) fn is_too_long(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EMSGSIZE)
}

/// Asks the kernel whether a socket that is bound to `local_ip` can reach `remote`. Nothing is sent.
pub(crate) fn has_route(local_ip: IpAddr, remote: SocketAddr) -> bool {
    source_ip(local_ip, remote).is_some()
}

/// Asks the kernel from which address such a socket would send to `remote`.
pub(crate) fn source_ip(local_ip: IpAddr, remote: SocketAddr) -> Option<IpAddr> {
    let socket = bind((local_ip, 0).into()).ok()?;
    socket.connect(&destination(local_ip, remote).into()).ok()?;
    Some(socket.local_addr().ok()?.as_socket()?.ip())
}

fn bind(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

/// `remote` in the form that a socket which is bound to `local_ip` takes.
fn destination(local_ip: IpAddr, mut remote: SocketAddr) -> SocketAddr {
    if let (IpAddr::V4(ip), true) = (remote.ip(), local_ip.is_ipv6()) {
        remote.set_ip(ip.to_ipv6_mapped().into());
    }
    remote
}

/// The two ends of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The peer. An IPv4 address is never given in its IPv6 form.
    pub remote: SocketAddr,
    /// Which of this host's addresses the peer uses, if that is known.
    pub local_ip: Option<IpAddr>,
}

/// Datagrams for one peer, laid end to end.
#[derive(Clone, Copy, Debug)]
pub struct Burst<'a> {
    /// Where they go.
    pub route: Route,
    /// Their bytes.
    pub bytes: &'a [u8],
    /// The length of each. The last may be shorter.
    pub segment_bytes: usize,
}

/// Datagrams from one peer, laid end to end, which the node may overwrite.
#[derive(Debug)]
pub struct Received<'a> {
    /// Where they came from.
    pub route: Route,
    /// Their bytes.
    pub bytes: &'a mut [u8],
    /// The length of each, which is not zero. The last may be shorter.
    pub segment_bytes: usize,
}

impl Received<'_> {
    /// How many datagrams they are.
    pub fn datagrams(&self) -> usize {
        self.bytes.len().div_ceil(self.segment_bytes).max(1)
    }
}

/// The state of a socket's receive buffer. Bytes include the kernel's bookkeeping.
#[derive(Clone, Copy, Debug)]
pub struct BufferUse {
    /// What the unread datagrams take.
    pub used_bytes: usize,
    /// What they may take.
    pub limit_bytes: usize,
}

/// A UDP socket, or something wrapped around one. Instants are real, whatever the node's clock.
pub trait Socket: Send {
    /// Readable when [`receive`](Self::receive) has work.
    fn fd(&self) -> BorrowedFd<'_>;

    /// Where it is bound.
    fn local_addr(&self) -> SocketAddr;

    /// The most datagrams that one burst may have.
    fn max_segments(&self) -> usize;

    /// Sends a burst. After an error it counts as dropped. After `EMSGSIZE` the node sends shorter
    /// datagrams to that peer.
    fn send(&mut self, now: Instant, burst: Burst<'_>) -> io::Result<()>;

    /// Hands over a batch of datagrams, one at a time, and says whether more may be waiting. It is
    /// called in every turn, readable or not.
    fn receive(&mut self, now: Instant, deliver: &mut dyn FnMut(Route, BytesMut)) -> bool;

    /// Does as [`receive`](Self::receive), but only lends the datagrams. A socket overrides this to save a copy.
    fn receive_in_place(
        &mut self,
        now: Instant,
        take: &mut dyn FnMut(&mut [Received<'_>]),
    ) -> bool {
        let mut datagrams = Vec::new();
        let more = self.receive(now, &mut |route, bytes| datagrams.push((route, bytes)));
        let mut bursts = Vec::from_iter(datagrams.iter_mut().map(|(route, bytes)| Received {
            route: *route,
            segment_bytes: bytes.len().max(1),
            bytes,
        }));
        if !bursts.is_empty() {
            take(&mut bursts);
        }
        more
    }

    /// Another handle, through which a second thread can send and receive at the same time. If there is none,
    /// one thread does all the work for packets.
    fn try_clone(&self) -> Option<Box<dyn Socket>> {
        None
    }

    /// How full the receive buffer is, if that can be known.
    fn buffer_use(&self) -> Option<BufferUse> {
        None
    }

    /// How many datagrams have found the receive buffer full, if that can be known. The kernel counts a burst that it has
    /// merged as one, so this is an estimate.
    fn dropped_datagrams(&self) -> Option<u64> {
        None
    }

    /// Called at the end of every turn.
    fn flush(&mut self, _now: Instant) {}

    /// When a turn is needed even if nothing arrives, for a socket that holds datagrams back.
    fn next_due(&self) -> Option<Instant> {
        None
    }

    /// The node is about to sleep on the descriptor `until` this time. Gives the time at which it must wake.
    fn sleep_until(&mut self, until: Instant) -> Instant {
        self.next_due().map_or(until, |due| due.min(until))
    }
}

/// Turns the kernel's count of dropped bursts into one of datagrams. A nearly full buffer still takes short bursts, and
/// drops each long one. So a dropped burst counts as the longest that was read lately.
#[derive(Default)]
struct Drops {
    bursts: u32,
    datagrams: u64,
    longest: usize,
}

impl Drops {
    /// Counts the drops since the last call, after the socket has given these bursts.
    fn update(&mut self, socket: &socket2::Socket, read: &[Received<'_>]) {
        let Some((_, bursts)) = memory_info(socket) else { return };
        let fading = self.longest.saturating_sub(1);
        self.longest = read.iter().map(Received::datagrams).fold(fading, usize::max);
        let new = bursts.wrapping_sub(std::mem::replace(&mut self.bursts, bursts));
        self.datagrams += u64::from(new) * self.longest as u64;
    }
}

/// The kernel's figures for a socket's receive buffer, and its count of the bursts that it has dropped.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "socket2 lacks this option")]
fn memory_info(socket: &socket2::Socket) -> Option<(BufferUse, u32)> {
    use std::os::fd::AsRawFd;
    let mut counts = [0u32; 9];
    let (fd, mut length) = (socket.as_raw_fd(), size_of_val(&counts) as libc::socklen_t);
    let (level, name, value) = (libc::SOL_SOCKET, libc::SO_MEMINFO, counts.as_mut_ptr().cast());
    // SAFETY: the descriptor is open, and the kernel writes only the `length` bytes of `counts`.
    let status = unsafe { libc::getsockopt(fd, level, name, value, &raw mut length) };
    let [used, limit, .., drops] = counts;
    let buffer = BufferUse { used_bytes: used as usize, limit_bytes: limit as usize };
    (status == 0).then_some((buffer, drops))
}

#[cfg(not(target_os = "linux"))]
fn memory_info(_: &socket2::Socket) -> Option<(BufferUse, u32)> {
    None
}

/// The kernel's socket, with batched receiving and segmentation offload where it has them.
pub struct UdpSocket {
    socket: socket2::Socket,
    state: UdpSocketState,
    local_addr: SocketAddr,
    /// `state` gives up offload at any refused datagram, and a stranger can cause one.
    max_segments: usize,
    /// Mostly never touched, so mostly never resident.
    buffers: Vec<u8>,
    /// The next read asks for so many bursts.
    read_bursts: usize,
    /// All handles to the socket share this.
    drops: Arc<Mutex<Drops>>,
    /// True if it has a DSCP of its own.
    is_marked: bool,
}

impl UdpSocket {
    /// Binds to `address`. `[::]` takes IPv4 as well.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::adopt(bind(address)?.into())
    }

    /// Takes over a socket that is already bound.
    pub fn adopt(socket: std::net::UdpSocket) -> io::Result<Self> {
        let local_addr = socket.local_addr()?;
        let socket = socket2::Socket::from(socket);
        // Linux grants what it can, and other systems refuse. Neither is a reason to stop.
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES).ok();
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES).ok();
        let state = UdpSocketState::new((&socket).into())?;
        let (max_segments, buffers) =
            (state.max_gso_segments(), vec![0; BATCH_SIZE * MERGED_BYTES]);
        let (read_bursts, drops, is_marked) = (BATCH_SIZE, Arc::default(), false);
        let socket = Self {
            socket,
            state,
            local_addr,
            max_segments,
            buffers,
            read_bursts,
            drops,
            is_marked,
        };
        socket.enforce_route_mtu(true);
        Ok(socket)
    }

    /// Marks all that it sends with this Differentiated Services code point. Only Linux can.
    pub fn with_dscp(self, dscp: u8) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        return marked::mark(&self.socket, self.local_addr.is_ipv6(), dscp)
            .map(|()| Self { is_marked: true, ..self });
        #[cfg(not(target_os = "linux"))]
        Err(io::Error::new(io::ErrorKind::Unsupported, format!("dscp {dscp} needs Linux")))
    }

    /// Sets whether the kernel refuses datagrams that exceed a route's MTU, which it has from its
    /// configuration, a router advertisement or ICMP. The interface's MTU always applies.
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "socket2 lacks these options")]
    fn enforce_route_mtu(&self, enforce: bool) {
        use std::os::fd::AsRawFd;
        // Both families use the same values.
        let mode = if enforce { libc::IP_PMTUDISC_DO } else { libc::IP_PMTUDISC_PROBE };
        let (fd, length) = (self.socket.as_raw_fd(), size_of_val(&mode) as libc::socklen_t);
        // An IPv4 socket refuses the second option, and does not need it.
        for (level, name) in [
            (libc::IPPROTO_IP, libc::IP_MTU_DISCOVER),
            (libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER),
        ] {
            // SAFETY: the descriptor is open, and the kernel reads only the `length` bytes of `mode`.
            unsafe { libc::setsockopt(fd, level, name, (&raw const mode).cast(), length) };
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn enforce_route_mtu(&self, _enforce: bool) {}

    /// The receive buffer that the kernel granted.
    pub fn receive_buffer_bytes(&self) -> io::Result<usize> {
        self.socket.recv_buffer_size()
    }

    /// The smaller of the two buffers that it granted.
    pub fn buffer_bytes(&self) -> io::Result<usize> {
        Ok(self.receive_buffer_bytes()?.min(self.socket.send_buffer_size()?))
    }

    /// Like [`Socket::receive`], but lends each burst as the kernel merged it, without a copy.
    pub fn receive_bursts(&mut self, mut deliver: impl FnMut(Burst<'_>)) -> bool {
        self.read(&mut |bursts| {
            for Received { route, bytes, segment_bytes } in bursts {
                deliver(Burst { route: *route, bytes, segment_bytes: *segment_bytes });
            }
        })
    }

    fn read(&mut self, take: &mut dyn FnMut(&mut [Received<'_>])) -> bool {
        let mut buffers = self.buffers.chunks_mut(MERGED_BYTES);
        let mut slices: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(buffers.next().unwrap_or_default()));
        let (slices, mut metas) =
            (&mut slices[..self.read_bursts], [RecvMeta::default(); BATCH_SIZE]);
        // An unconnected socket's only lasting error is that it has nothing more.
        let count = self.state.recv((&self.socket).into(), slices, &mut metas).unwrap_or(0);
        let is_full = count == slices.len();
        let filled = metas.iter().zip(slices).take(count).filter(|(meta, _)| meta.len > 0);
        let mut bursts = Vec::from_iter(filled.map(|(meta, slice)| {
            let mut remote = meta.addr;
            remote.set_ip(remote.ip().to_canonical());
            let route = Route { remote, local_ip: meta.dst_ip };
            Received { route, bytes: &mut slice[..meta.len], segment_bytes: meta.stride }
        }));
        if !bursts.is_empty() {
            let bytes: usize = bursts.iter().map(|burst| burst.bytes.len()).sum();
            self.read_bursts =
                BATCH_SIZE.min(READ_BYTES * bursts.len() / bytes).min(2 * self.read_bursts);
            // No buffer is so small that it could have overflowed before a lesser read.
            if is_full || bytes >= MERGED_BYTES {
                let mut drops = self.drops.lock().unwrap_or_else(PoisonError::into_inner);
                drops.update(&self.socket, &bursts);
            }
            take(&mut bursts);
        }
        is_full
    }

    fn send_burst(&mut self, burst: Burst<'_>) -> io::Result<()> {
        let transmit = Transmit {
            destination: destination(self.local_addr.ip(), burst.route.remote),
            ecn: None,
            contents: burst.bytes,
            segment_size: Some(burst.segment_bytes).filter(|&bytes| bytes < burst.bytes.len()),
            src_ip: burst.route.local_ip.filter(|_| self.local_addr.ip().is_unspecified()),
        };
        let send = |transmit: &Transmit| match self.is_marked {
            #[cfg(target_os = "linux")]
            true => marked::send(&self.socket, transmit),
            _ => self.state.try_send((&self.socket).into(), transmit),
        };
        let outcome = send(&transmit);
        let code = outcome.as_ref().err().and_then(io::Error::raw_os_error);
        if transmit.segment_size.is_none() || !matches!(code, Some(libc::EIO | libc::EINVAL)) {
            return outcome;
        }
        // The fault is the offload's only if the same datagrams can go one by one.
        for contents in burst.bytes.chunks(burst.segment_bytes) {
            send(&Transmit { contents, segment_size: None, ..transmit })?;
        }
        self.max_segments = 1;
        Ok(())
    }
}

impl Socket for UdpSocket {
    fn fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    fn max_segments(&self) -> usize {
        self.max_segments
    }

    fn send(&mut self, _now: Instant, burst: Burst<'_>) -> io::Result<()> {
        let outcome = self.send_burst(burst);
        if burst.segment_bytes > BASE_DATAGRAM_BYTES || !outcome.as_ref().is_err_and(is_too_long) {
            return outcome;
        }
        // Anybody can forge ICMP, so it must not stop the shortest datagrams (RFC 9000, 14.2.1).
        self.enforce_route_mtu(false);
        let outcome = self.send_burst(burst);
        self.enforce_route_mtu(true);
        outcome
    }

    fn buffer_use(&self) -> Option<BufferUse> {
        memory_info(&self.socket).map(|(buffer, _)| buffer)
    }

    fn dropped_datagrams(&self) -> Option<u64> {
        memory_info(&self.socket)?;
        Some(self.drops.lock().unwrap_or_else(PoisonError::into_inner).datagrams)
    }

    fn try_clone(&self) -> Option<Box<dyn Socket>> {
        let clone = Self::adopt(self.socket.try_clone().ok()?.into()).ok()?;
        let Self { max_segments, is_marked, .. } = *self;
        Some(Box::new(Self { max_segments, is_marked, drops: self.drops.clone(), ..clone }))
    }

    fn receive_in_place(
        &mut self,
        _now: Instant,
        take: &mut dyn FnMut(&mut [Received<'_>]),
    ) -> bool {
        self.read(take)
    }

    fn receive(&mut self, _now: Instant, deliver: &mut dyn FnMut(Route, BytesMut)) -> bool {
        self.receive_bursts(|burst| {
            for datagram in burst.bytes.chunks(burst.segment_bytes) {
                deliver(burst.route, datagram.into());
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_the_kernel_refuses_does_not_turn_offload_off() {
        let mut socket = UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let segments = socket.max_segments();
        let route = Route { remote: ([127, 0, 0, 1], 0).into(), local_ip: None };
        for bytes in [&[0; 100][..], &[0; 300]] {
            let burst = Burst { route, bytes, segment_bytes: 100 };
            assert!(socket.send(Instant::now(), burst).is_err());
        }
        assert_eq!(socket.max_segments(), segments);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn drops_are_counted_in_datagrams_whether_or_not_the_kernel_has_merged_them() {
        for each in [1, 40] {
            let [mut sender, mut receiver] =
                [(); 2].map(|()| UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap());
            receiver.socket.set_recv_buffer_size(200_000).unwrap();
            let route = Route { remote: receiver.local_addr(), local_ip: None };
            let each = sender.max_segments().min(each);
            let burst = Burst { route, bytes: &vec![0; each * 1400], segment_bytes: 1400 };
            (0..400).for_each(|_| sender.send(Instant::now(), burst).unwrap());
            let mut received = 0;
            while receiver.receive(Instant::now(), &mut |_, _| received += 1) {}
            assert!(received < 400 * each);
            assert_eq!(receiver.dropped_datagrams(), Some((400 * each - received) as u64));
        }
    }
}
