//! Flow control for a host whose cores are full: windows that keep its socket's queue short in time.
//!
//! Grants follow the link, which is far faster than such a host. The rest of what they allow waits in its socket, where
//! no deadline orders it and no Stop reaches it, and messages wait behind it. So the host divides what it reads in a short
//! time among its senders. Each may have that share in flight, and what the path holds at the rate that is really delivered.
//! All else waits at the senders, and leaves oldest first.
//!
//! These windows end unless they are renewed. The [receive windows](super::windows) of a small buffer apply beside them.

use std::time::Duration;

use swell_codec::PACKET_CHUNK_BYTES;

use super::Links;
use super::windows::DEFAULT_PACKETS;
use crate::capacity::BEHIND_FOR;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::wire::Message;
use crate::{PeerId, Time};

/// A smaller window would need an acknowledgement for every few packets.
const MIN_PACKETS: usize = 16;
/// A window of this size needs few acknowledgements and lets pieces go in runs. None is smaller if the room holds so many such.
const EFFICIENT_PACKETS: f64 = 48.0;
const LEAST_SENDERS: f64 = 8.0;
/// A window applies for this long, and is renewed after half of it.
const LIFE: Duration = Duration::from_secs(2);
/// A peer has a share for this long after it last sent a burst.
const SENDS_FOR: Duration = Duration::from_secs(3);
/// A provider has so many shares. Its relays finish the oldest blocks, while seeds and copies begin new ones.
const PROVIDER_SHARES: usize = 4;
/// A sender is told of a window that has changed by this factor.
const STEP: f64 = 1.5;
/// Acknowledged bytes are counted over this long at least, and their highest rate decays over the second time.
const DELIVERY_SPAN: Duration = Duration::from_millis(100);
const DELIVERY_MEMORY: Duration = Duration::from_millis(500);

/// How many of a link's packets may wait for its receiver's CPU.
#[derive(Clone, Copy, Default)]
pub(super) struct CpuWindow {
    packets: usize,
    until: Time,
}

impl CpuWindow {
    fn new(now: Time, packets: usize) -> Self {
        Self { packets: packets.clamp(MIN_PACKETS, DEFAULT_PACKETS), until: now + LIFE }
    }

    /// The number, while it limits the sender.
    pub fn packets(self, now: Time) -> Option<usize> {
        (now < self.until && self.packets < DEFAULT_PACKETS).then_some(self.packets)
    }

    /// True if a window has been given so lately that its giver may still be behind.
    pub fn is_recent(self, now: Time) -> bool {
        self.packets > 0 && now < self.until + BEHIND_FOR
    }
}

/// The sender's side: the window that it has been given, and the rate at which its bytes have lately been acknowledged.
#[derive(Default)]
pub(super) struct CpuLimit {
    window: CpuWindow,
    /// How many datagrams may be in flight, if the window is in force.
    datagrams: Option<usize>,
    counted_since: Time,
    counted_bytes: usize,
    rate: f64,
}

impl CpuLimit {
    /// Lowers a limit on the datagrams in flight to this one.
    pub fn bound(&self, datagrams: usize) -> usize {
        self.datagrams.map_or(datagrams, |it| it.min(datagrams))
    }

    pub fn is_recent(&self, now: Time) -> bool {
        self.window.is_recent(now)
    }

    /// Counts the `bytes` that an acknowledgement has settled, on a path with this least round trip.
    pub fn on_ack(&mut self, now: Time, bytes: usize, rtt: Duration) {
        self.counted_bytes += bytes;
        let span = now - self.counted_since;
        if span >= DELIVERY_SPAN {
            let latest = std::mem::take(&mut self.counted_bytes) as f64 / span.as_secs_f64();
            self.rate = latest.max(self.rate * (-span.div_duration_f64(DELIVERY_MEMORY)).exp());
            self.counted_since = now;
        }
        self.apply(now, rtt);
    }

    fn apply(&mut self, now: Time, rtt: Duration) {
        let on_path = || (self.rate * rtt.as_secs_f64()) as usize / PACKET_CHUNK_BYTES;
        self.datagrams = self.window.packets(now).map(|packets| packets + on_path());
    }

    /// An idle link has no acknowledgement at which its window could end.
    pub fn expire(&mut self, now: Time) {
        self.datagrams.take_if(|_| now >= self.window.until);
    }
}

impl Links {
    /// Divides the bytes that may wait for this node's CPU among its senders.
    pub fn share_cpu(&mut self, cx: &mut Cx, room_bytes: f64, providers: &[PeerId]) {
        let now = cx.now;
        let shares = |peer: &PeerId| if providers.contains(peer) { PROVIDER_SHARES } else { 1 };
        let is_sender = |&peer: &PeerId| {
            providers.contains(&peer)
                || self
                    .get(peer)
                    .and_then(|link| link.inbound.burst_at)
                    .is_some_and(|at| now - at < SENDS_FOR)
        };
        let senders = Vec::from_iter(self.linked.iter().copied().filter(is_sender));
        let all_shares = senders.iter().map(shares).sum::<usize>().max(1);
        let room = room_bytes / PACKET_CHUNK_BYTES as f64;
        let (each, least) = (room / all_shares as f64, EFFICIENT_PACKETS.min(room / LEAST_SENDERS));
        for peer in senders {
            let Some(session) = self.sessions.get_mut(&peer) else { continue };
            let window = CpuWindow::new(now, least.max(each * shares(&peer) as f64) as usize);
            let given = &mut session.link.inbound.cpu_window;
            let [new, old] = [window.packets(now), given.packets(now + LIFE / 2)]
                .map(|it| it.unwrap_or(DEFAULT_PACKETS) as f64);
            if new.max(old) >= STEP * new.min(old) {
                *given = window;
                self.send(cx, peer, Message::CpuWindow(window.packets as u16));
            }
        }
    }

    /// A peer's cores are full, or have room again.
    pub fn on_cpu_window(&mut self, cx: &mut Cx, peer: PeerId, packets: u16) {
        self.with_link(peer, |link| {
            let (window, was_full) =
                (CpuWindow::new(cx.now, packets.into()), link.is_window_full());
            let earlier = std::mem::replace(&mut link.cpu_limit.window, window);
            link.cpu_limit.apply(cx.now, link.rtt().unwrap_or_default());
            // The peer may have declined the last packet, and a timeout that was learnt in the shortage is seconds long.
            if (1..window.packets).contains(&earlier.packets) {
                link.hasten_probe(cx.now);
            }
            if was_full && !link.is_window_full() {
                cx.raise(Signal::WindowOpen(peer));
            }
        });
    }

    /// True if a peer has lately said that its cores are full.
    pub fn is_short_of_cpu(&self, now: Time, peer: PeerId) -> bool {
        self.get(peer).is_some_and(|link| link.cpu_limit.is_recent(now))
    }
}

#[cfg(test)]
mod tests;
