//! The ration of probes: handshakes that find out whether a key is at an address that its record names.
//!
//! The address may be a victim's. So each probe is charged to the address's network, whichever key has named it, and
//! only an answer from the key earns a refund. One node thus sends a network that does not answer a few probes at
//! first, and then one a minute.
//!
//! Each handshake at an advertised address also pays for one failed probe of its network. Otherwise a few losses would
//! hide every validator of a data centre. An attacker must be inside its victim's network to use that, and gains little.
//!
//! A ration so small would find a key minutes after it has come back. So an address that waits for a probe gets *knocks*:
//! single short datagrams, which only the key's own node answers. An answer allows one probe at once, outside the ration.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use swell_types::{PublicKey, Time};

use super::Output;
use super::book::Book;

/// A network may owe for so many probes, and is let off one in each such time.
pub(super) const RATION: (u32, Duration) = (6, Duration::from_secs(60));
/// The same for knocks.
pub(super) const KNOCKS: (u32, Duration) = (8, Duration::from_millis(500));
/// A key's address is tried again after the first of these. The pause grows fourfold each time, up to the second.
const RETRY: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(240));
/// A key's address gets a knock this often. Two can be lost within the 10 s in which a node is to be found.
const KNOCK_GAP: Duration = Duration::from_secs(3);
/// The most probes under way. Each takes the driver a thread and a socket, for 2 s at most.
const MAX_UNDER_WAY: usize = 16;
/// The most knocks at a time.
const MAX_KNOCKS: usize = 16;

type Target = (PublicKey, SocketAddr);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// The next probe may go at this time, if the ration allows it.
    Waiting(Time),
    /// The address has answered a knock.
    Invited,
    UnderWay,
}

struct Attempt {
    stage: Stage,
    /// The wait after the next probe, if that fails.
    pause: Duration,
    knock_at: Time,
}

/// What each network owes, as the time at which it will owe nothing.
struct Ration {
    limit: (u32, Duration),
    cleared_at: BTreeMap<IpAddr, Time>,
}

impl Ration {
    fn try_spend(&mut self, now: Time, address: SocketAddr) -> bool {
        let (network, (count, period)) = (network_of(address), self.limit);
        let cleared_at = self.cleared_at.get(&network).map_or(now, |&at| at.max(now)) + period;
        let is_allowed = cleared_at - now <= count * period;
        self.cleared_at.extend(is_allowed.then_some((network, cleared_at)));
        is_allowed
    }

    fn refund(&mut self, address: SocketAddr) {
        self.cleared_at.entry(network_of(address)).and_modify(|at| *at = at.before(self.limit.1));
    }
}

pub(super) struct Probes {
    attempts: BTreeMap<Target, Attempt>,
    under_way: usize,
    probes: Ration,
    knocks: Ration,
}

impl Probes {
    pub fn new() -> Self {
        let [probes, knocks] =
            [RATION, KNOCKS].map(|limit| Ration { limit, cleared_at: BTreeMap::new() });
        Self { attempts: BTreeMap::new(), under_way: 0, probes, knocks }
    }

    /// The probes and knocks that may go now to these unproven addresses. It expects each probe's outcome.
    pub fn start(&mut self, now: Time, targets: impl Iterator<Item = Target>) -> Vec<Output> {
        let (mut outputs, mut waiting) = (Vec::new(), Vec::new());
        for target @ (key, address) in targets {
            let new =
                Attempt { stage: Stage::Waiting(now), pause: RETRY.0, knock_at: now + KNOCK_GAP };
            let attempt = self.attempts.entry(target).or_insert(new);
            let may_probe = self.under_way < MAX_UNDER_WAY
                && match attempt.stage {
                    Stage::Waiting(at) => now >= at && self.probes.try_spend(now, address),
                    stage => stage == Stage::Invited,
                };
            if may_probe {
                attempt.stage = Stage::UnderWay;
                self.under_way += 1;
                outputs.push(Output::Probe(key, address));
            } else if matches!(attempt.stage, Stage::Waiting(_)) && now >= attempt.knock_at {
                waiting.push((attempt.knock_at, target));
            }
        }
        // The address that has waited longest goes first, so that a few dead ones cannot take a network's whole ration.
        waiting.sort_unstable();
        waiting.dedup();
        let due = waiting.into_iter().filter(|(_, it)| self.knocks.try_spend(now, it.1));
        for (_, target) in due.take(MAX_KNOCKS) {
            self.attempts.entry(target).and_modify(|it| it.knock_at = now + KNOCK_GAP);
            outputs.push(Output::Knock(target.0, target.1));
        }
        outputs
    }

    pub fn on_knock_answered(&mut self, key: PublicKey, address: SocketAddr) {
        if let Some(Attempt { stage: stage @ Stage::Waiting(_), .. }) =
            self.attempts.get_mut(&(key, address))
        {
            *stage = Stage::Invited;
            self.knocks.refund(address);
        }
    }

    pub fn on_outcome(&mut self, now: Time, key: PublicKey, address: SocketAddr, is_there: bool) {
        let attempt = self.attempts.get_mut(&(key, address));
        let Some(attempt) = attempt.filter(|it| it.stage == Stage::UnderWay) else { return };
        self.under_way -= 1;
        attempt.stage = Stage::Waiting(now + attempt.pause);
        attempt.pause = RETRY.1.min(4 * attempt.pause);
        if is_there {
            self.probes.refund(address);
        }
    }

    /// Notes a handshake at an address in the key's record, be it a probe's or a link's.
    pub fn on_handshake(&mut self, key: PublicKey, address: SocketAddr) {
        self.probes.refund(address);
        if self.attempts.get(&(key, address)).is_some_and(|it| it.stage != Stage::UnderWay) {
            self.attempts.remove(&(key, address));
        }
    }

    /// Forgets the addresses that no record names any more, and the networks that owe nothing.
    pub fn sweep(&mut self, now: Time, book: &Book) {
        for ration in [&mut self.probes, &mut self.knocks] {
            ration.cleared_at.retain(|_, at| *at > now);
        }
        self.attempts.retain(|(key, address), attempt| {
            attempt.stage == Stage::UnderWay
                || book.get(key).is_some_and(|it| it.record.addresses().contains(address))
        });
    }
}

/// An IPv4 /24 or an IPv6 /48: what usually lies behind one link.
fn network_of(address: SocketAddr) -> IpAddr {
    match address.ip() {
        IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits() >> 8 << 8).into(),
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 80 << 80).into(),
    }
}
