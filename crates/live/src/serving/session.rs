//! What both ends of a link between a follower and a source keep: the link, and the limit on the other end's requests.

use std::time::Duration;

use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::links::Link;
use crate::wire::{Message, Packet};
use crate::{Dropped, Time};

/// A link that has not answered for this long is closed.
pub(crate) const MAX_SILENCE: Duration = Duration::from_secs(12);
/// A follower probes a source of which it has heard nothing for this long, so that a dead one is replaced before the next block.
pub(crate) const IDLE_SOURCE: Duration = Duration::from_secs(2);
/// A source probes a child that has missed two of those, so that a dead one gives up its seats.
pub(super) const IDLE_CHILD: Duration = Duration::from_secs(5);
/// The messages and urgent packets that either end may send each second, and for how long it may
/// save that up. An honest one that catches up sends about half.
const REQUESTS_PER_S: f64 = 200.0;
const REQUEST_BURST: Duration = Duration::from_secs(2);

pub(crate) struct Session {
    pub link: Link,
    requests: Bucket,
}

impl Session {
    pub fn new(now: Time, packet_bytes: usize) -> Self {
        let requests = Bucket::new(REQUESTS_PER_S, REQUEST_BURST);
        Self { link: Link::new(now, packet_bytes), requests }
    }

    /// Whether the other end may ask for the work that this packet causes. If not, the packet is
    /// not acknowledged, and will come again.
    pub fn affords(&mut self, cx: &mut Cx, packet: &Packet) -> bool {
        let now = cx.now;
        self.pays(cx, packet, |link, price| link.try_spend(now, price.max(1)))
    }

    pub(super) fn pays(
        &mut self,
        cx: &mut Cx,
        packet: &Packet,
        take: impl FnOnce(&mut Bucket, usize) -> bool,
    ) -> bool {
        self.link.set_scale(cx.scale);
        self.requests.set_rate(REQUESTS_PER_S * cx.scale as f64);
        let is_urgent = packet.stamp.is_some_and(|stamp| stamp.urgent);
        let price_of = |(_, message): &(u16, Message)| match message {
            Message::Control(control) => control.price(),
            _ => 1,
        };
        let price = packet.messages.iter().map(price_of).sum();
        let is_paid = (price == 0 && !is_urgent) || take(&mut self.requests, price);
        if !is_paid {
            cx.count_drop(Dropped::FloodMessage);
        }
        is_paid
    }

    /// Asks for a sign of life, if nothing has come for this long.
    pub fn keep_alive(&mut self, now: Time, quiet: Duration) {
        if now - self.link.heard_at() >= quiet {
            self.link.probe(now);
        }
    }

    pub fn is_dead(&self, now: Time) -> bool {
        self.link.silent_since().is_some_and(|since| now - since > MAX_SILENCE)
    }
}
