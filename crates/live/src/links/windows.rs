//! Flow control: receive windows that keep fast senders from overflowing the socket's buffer.
//!
//! Grants protect the downlink. They do not protect a host that reads more slowly than its link delivers, since
//! every sender may have [`DEFAULT_PACKETS`] waiting there. So when the buffer is half full, the receiver divides
//! it among its fast senders. A host that keeps up never limits anybody.

use std::time::Duration;

use swell_codec::PACKET_CHUNK_BYTES;

use super::Links;
use crate::cx::Cx;
use crate::wire::Message;
use crate::{PeerId, Time};

/// The window until a receiver names one. A buffer of the advised size holds a few such windows.
pub(super) const DEFAULT_PACKETS: usize = 2048;
/// A smaller window would need an acknowledgement for every few packets.
const MIN_PACKETS: usize = 16;
/// A window applies for this long, so that one flood or stall does not slow a link for good.
const LIFE: Duration = Duration::from_secs(60);
/// A peer counts as a fast sender for this long after its last long burst, which spans several turns of proposers.
const FAST_FOR: Duration = Duration::from_secs(10);

/// This much of a round trip is spent in the two hosts. Packets are then in a socket, and not on the path.
const HOST_TIME: Duration = Duration::from_millis(1);

/// How many of a link's packets may wait in its receiver's socket.
#[derive(Clone, Copy, Default)]
pub(super) struct ReceiveWindow {
    packets: usize,
    until: Time,
}

impl ReceiveWindow {
    fn new(now: Time, packets: usize) -> Self {
        Self { packets: packets.clamp(MIN_PACKETS, DEFAULT_PACKETS), until: now + LIFE }
    }

    /// How many datagrams may be in flight: these, and those that a `grant` keeps on a path with this round trip.
    pub fn with_path(self, now: Time, grant: f64, rtt: Duration) -> usize {
        let on_path = if now < self.until { rtt.saturating_sub(HOST_TIME) } else { rtt };
        self.packets(now) + (grant * on_path.as_secs_f64()) as usize / PACKET_CHUNK_BYTES
    }

    pub fn packets(self, now: Time) -> usize {
        if now < self.until { self.packets } else { DEFAULT_PACKETS }
    }
}

impl Links {
    /// Divides a buffer of so many packets among the fast senders. A sender is told if its share has fallen by a
    /// quarter, or if its window is half way through its life.
    pub fn share_buffer(&mut self, cx: &mut Cx, room_packets: usize) {
        let now = cx.now;
        let is_fast = |&peer: &PeerId| {
            self.get(peer)
                .and_then(|link| link.inbound.burst_at)
                .is_some_and(|at| now - at < FAST_FOR)
        };
        let senders = self.linked.iter().copied().filter(is_fast).count();
        let Some(packets) = room_packets.checked_div(senders) else { return };
        let share = ReceiveWindow::new(now, packets);
        // Where one default window would overflow the buffer, a peer must be told before it first sends.
        let is_told = |peer: &PeerId| room_packets < DEFAULT_PACKETS || is_fast(peer);
        for peer in Vec::from_iter(self.linked.iter().copied().filter(is_told)) {
            let Some(session) = self.sessions.get_mut(&peer) else { continue };
            let given = &mut session.link.inbound.window;
            if 4 * share.packets <= 3 * given.packets(now + LIFE / 2) {
                *given = share;
                self.send(cx, peer, Message::Window(share.packets as u16));
            }
        }
    }

    /// A peer has room for only so many of this node's packets.
    pub fn on_window(&mut self, now: Time, peer: PeerId, packets: u16) {
        self.with_link(peer, |link| link.set_window(ReceiveWindow::new(now, packets.into())));
    }
}
