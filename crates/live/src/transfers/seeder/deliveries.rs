//! Until when this node's packets are known to have got through, by the acknowledgements of all its contacts.
//!
//! A far entry takes long to acknowledge its seeds. Near contacts show much sooner whether there was an outage meanwhile.
//! While seeds wait for that news the nearest contact is probed again and again, so a longer *gap* in the news is an outage.

use std::time::Duration;

use crate::bucket::Bucket;
use crate::cx::Cx;
use crate::links::{Link, Links};
use crate::overlay::Contacts;
use crate::peers::Peers;
use crate::signal::Signal;
use crate::{PeerId, Time};

/// The nearest contact is probed this often at most. The probes then cost under half of what the block's credit releases.
const PROBE_GAP: Duration = Duration::from_millis(8);
/// With no outage, news comes within the nearest contact's round trip and this long, which allows for late wake-ups.
const SLACK: Duration = Duration::from_millis(25);

pub(super) struct Deliveries {
    /// When a packet last arrived at any contact.
    pub until: Time,
    /// When the packet left that ended the last gap.
    pub gap_until: Time,
    probe_at: Time,
    /// Mirrors the queue that the seeds make in front of the uplink.
    queue: Bucket,
}

/// How long a packet takes to a peer if it meets no queue.
pub(super) fn one_way(link: &Link) -> Duration {
    link.rtt().unwrap_or_default() / 2
}

/// The nearest contact that answers, and its round trip.
fn nearest(contacts: &Contacts, links: &Links) -> Option<(Duration, PeerId)> {
    let answering = contacts.all_live(links).filter(|&peer| links.answers(peer));
    answering.filter_map(|peer| Some((links.rtt(peer)?, peer))).min()
}

impl Deliveries {
    pub fn new(now: Time) -> Self {
        Self {
            until: now,
            gap_until: Time::ZERO,
            probe_at: now,
            queue: Bucket::new(f64::MAX, Duration::ZERO),
        }
    }

    /// A seed of so many bytes is sent. Gives the time at which it is due at an entry whose `way` is this long.
    pub fn on_seed(&mut self, now: Time, bytes: usize, way: Duration) -> Time {
        self.queue.spend(now, bytes);
        self.queue.free_at() + way
    }

    pub fn update(&mut self, contacts: &Contacts, Peers { links, capacity, .. }: &Peers) {
        self.queue.set_rate(capacity.send_rate());
        let live = contacts.all_live(links).filter_map(|peer| links.get(peer));
        let newest =
            live.map(|it| (it.delivered_until() + one_way(it), it.delivered_until())).max();
        let Some((arrived_at, sent_at)) = newest.filter(|&(at, _)| at > self.until) else { return };
        let gap = arrived_at - std::mem::replace(&mut self.until, arrived_at);
        if gap > SLACK && nearest(contacts, links).is_some_and(|(rtt, _)| gap > rtt + SLACK) {
            self.gap_until = sent_at;
        }
    }

    /// Asks for news, unless that has just been done.
    pub fn probe(&mut self, cx: &mut Cx, contacts: &Contacts, links: &Links) {
        if cx.now >= self.probe_at
            && let Some((_, peer)) = nearest(contacts, links)
        {
            self.probe_at = cx.now + PROBE_GAP;
            cx.raise(Signal::ProbeNow(peer));
        }
    }
}
