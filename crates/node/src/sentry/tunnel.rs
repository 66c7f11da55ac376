//! The socket of a node that has sentries. It sends to nobody else, and hears nobody else.
//!
//! To the transport, each port of a sentry looks like one of this host's own addresses.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Instant;

use bytes::BytesMut;
use swell_protocol::wire::Field;

use super::client::Sentries;
use super::format::{Header, Message};
use crate::socket::{BufferUse, Burst, Received, Route, Socket};

/// No host has an address in this network, which is reserved.
const EXIT_NETWORK: u8 = 240;

/// One port of one sentry, as the local end of a [`Route`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exit {
    /// Its sentry's place in the list.
    pub sentry: u8,
    is_side: bool,
    is_to_stranger: bool,
}

impl Exit {
    pub(super) fn new(sentry: u8, is_side: bool) -> Self {
        Self { sentry, is_side, is_to_stranger: false }
    }

    pub fn of(local_ip: Option<IpAddr>) -> Option<Self> {
        let IpAddr::V4(ip) = local_ip? else { return None };
        let [EXIT_NETWORK, stranger, side, sentry] = ip.octets() else { return None };
        Some(Self { sentry, is_side: side != 0, is_to_stranger: stranger != 0 })
    }

    pub fn ip(self) -> Option<IpAddr> {
        let Self { sentry, is_side, is_to_stranger } = self;
        Some(Ipv4Addr::new(EXIT_NETWORK, is_to_stranger.into(), is_side.into(), sentry).into())
    }

    /// Marks the local address of a datagram to somebody who has proved no key, so that no sentry admits its peer.
    pub fn to_stranger(local_ip: Option<IpAddr>) -> Option<IpAddr> {
        Self::of(local_ip).map_or(local_ip, |exit| Self { is_to_stranger: true, ..exit }.ip())
    }
}

pub struct Tunnel {
    socket: Box<dyn Socket>,
    sentries: Arc<Sentries>,
    buffer: Vec<u8>,
}

impl Tunnel {
    pub fn new(socket: Box<dyn Socket>, sentries: Arc<Sentries>) -> Self {
        Self { socket, sentries, buffer: Vec::new() }
    }
}

/// Takes the headers out of a sentry's burst, and gives the bursts of peers that it then holds.
fn unwrap<'a>(
    Received { bytes, segment_bytes, .. }: &'a mut Received<'_>,
    sentry: u8,
    mut on_message: impl FnMut(Message),
) -> impl Iterator<Item = Received<'a>> {
    let (mut runs, mut end) = (Vec::<(Route, usize, Range<usize>)>::new(), 0);
    for start in (0..bytes.len()).step_by(*segment_bytes) {
        let datagram = start..bytes.len().min(start + *segment_bytes);
        let Some((header, inner)) = Header::split(&bytes[datagram.clone()]) else {
            Message::parse(&bytes[datagram]).into_iter().for_each(&mut on_message);
            continue;
        };
        let route = Route { remote: header.peer, local_ip: Exit::new(sentry, header.is_side).ip() };
        let length = inner.len();
        bytes.copy_within(datagram.end - length..datagram.end, end);
        end += length;
        match runs.last_mut() {
            Some((last, each, run)) if (*last, *each) == (route, length) => run.end = end,
            _ => runs.push((route, length, end - length..end)),
        }
    }
    let mut rest = &mut **bytes;
    runs.into_iter().map(move |(route, segment_bytes, run)| {
        let bytes;
        (bytes, rest) = std::mem::take(&mut rest).split_at_mut(run.len());
        Received { route, bytes, segment_bytes }
    })
}

impl Socket for Tunnel {
    fn fd(&self) -> BorrowedFd<'_> {
        self.socket.fd()
    }

    fn local_addr(&self) -> SocketAddr {
        self.socket.local_addr()
    }

    fn max_segments(&self) -> usize {
        self.socket.max_segments()
    }

    fn send(&mut self, now: Instant, burst: Burst<'_>) -> io::Result<()> {
        let exit = Exit::of(burst.route.local_ip).ok_or(io::ErrorKind::NotConnected)?;
        let sentry = self.sentries.addresses().get(usize::from(exit.sentry)).copied().flatten();
        let route = Route { remote: sentry.ok_or(io::ErrorKind::NotConnected)?, local_ip: None };
        let (peer, Exit { is_side, is_to_stranger: is_stranger, .. }) = (burst.route.remote, exit);
        let mut segment_bytes = 0;
        self.buffer.clear();
        for datagram in burst.bytes.chunks(burst.segment_bytes) {
            Header { peer, is_side, is_stranger }.write(&mut self.buffer);
            self.buffer.extend_from_slice(datagram);
            if segment_bytes == 0 {
                segment_bytes = self.buffer.len();
            }
        }
        self.socket.send(now, Burst { route, bytes: &self.buffer, segment_bytes })
    }

    fn receive(&mut self, now: Instant, deliver: &mut dyn FnMut(Route, BytesMut)) -> bool {
        self.receive_in_place(now, &mut |bursts| {
            for Received { route, bytes, segment_bytes } in bursts {
                bytes.chunks(*segment_bytes).for_each(|it| deliver(*route, it.into()));
            }
        })
    }

    fn receive_in_place(
        &mut self,
        now: Instant,
        take: &mut dyn FnMut(&mut [Received<'_>]),
    ) -> bool {
        let sentries = &self.sentries;
        self.socket.receive_in_place(now, &mut |bursts| {
            let (addresses, mut inner) = (sentries.addresses(), Vec::new());
            for burst in bursts {
                if let Some(nth) = addresses.iter().position(|&it| it == Some(burst.route.remote)) {
                    let on_message = |message| sentries.on_message(now, nth, message);
                    inner.extend(unwrap(burst, nth as u8, on_message));
                }
            }
            if !inner.is_empty() {
                take(&mut inner);
            }
        })
    }

    fn try_clone(&self) -> Option<Box<dyn Socket>> {
        Some(Box::new(Self::new(self.socket.try_clone()?, self.sentries.clone())))
    }

    fn buffer_use(&self) -> Option<BufferUse> {
        self.socket.buffer_use()
    }

    fn dropped_datagrams(&self) -> Option<u64> {
        self.socket.dropped_datagrams()
    }

    fn flush(&mut self, now: Instant) {
        self.sentries.tend(now, |remote, message| {
            let (route, bytes) = (Route { remote, local_ip: None }, &message.encoded());
            // A sentry that cannot be sent to is one that does not answer.
            self.socket.send(now, Burst { route, bytes, segment_bytes: bytes.len() }).ok();
        });
        self.socket.flush(now);
    }

    fn next_due(&self) -> Option<Instant> {
        self.socket.next_due().into_iter().chain([self.sentries.next_due()]).min()
    }

    fn sleep_until(&mut self, until: Instant) -> Instant {
        self.socket.sleep_until(until.min(self.sentries.next_due()))
    }
}
