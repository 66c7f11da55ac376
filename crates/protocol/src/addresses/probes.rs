//! The ration of probes: handshakes that find out whether a key is at an address that its record names.
//!
//! The address may be a victim's. So each probe is charged to the address's network, whichever key has named it, and
//! only an answer from the key earns a refund. One node thus sends a network that does not answer a few probes at
//! first, and then one a minute.
//!
//! Each handshake at an advertised address also pays for one failed probe of its network. Otherwise a few losses would
//! hide every validator of a data centre. An attacker must be inside its victim's network to use that, and gains little.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use swell_types::{PublicKey, Time};

use super::book::Book;

/// A network may owe for so many probes, and is let off one in each such time.
pub(super) const RATION: (u32, Duration) = (6, Duration::from_secs(60));
/// A key's address is tried again after the first of these. The pause grows fourfold each time, up to the second.
const RETRY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(240));
/// The most probes under way. Each takes the driver a thread and a socket, for 2 s at most.
const MAX_UNDER_WAY: usize = 16;

#[derive(Clone, Copy)]
enum Attempt {
    UnderWay { pause: Duration },
    Failed { pause: Duration, retry_at: Time },
}

#[derive(Default)]
pub(super) struct Probes {
    attempts: BTreeMap<(PublicKey, SocketAddr), Attempt>,
    under_way: usize,
    /// When each network will owe nothing.
    cleared_at: BTreeMap<IpAddr, Time>,
}

impl Probes {
    /// Returns true if a probe may go now, and then expects its outcome.
    pub fn try_start(&mut self, now: Time, key: PublicKey, address: SocketAddr) -> bool {
        let pause = match self.attempts.get(&(key, address)) {
            None => RETRY.0,
            Some(&Attempt::Failed { pause, retry_at }) if now >= retry_at => RETRY.1.min(4 * pause),
            Some(_) => return false,
        };
        let network = network_of(address);
        let cleared_at = self.cleared_at.get(&network).map_or(now, |&at| at.max(now)) + RATION.1;
        if self.under_way == MAX_UNDER_WAY || cleared_at - now > RATION.0 * RATION.1 {
            return false;
        }
        self.cleared_at.insert(network, cleared_at);
        self.attempts.insert((key, address), Attempt::UnderWay { pause });
        self.under_way += 1;
        true
    }

    pub fn on_outcome(&mut self, now: Time, key: PublicKey, address: SocketAddr, is_there: bool) {
        let Some(&Attempt::UnderWay { pause }) = self.attempts.get(&(key, address)) else { return };
        self.under_way -= 1;
        self.attempts.insert((key, address), Attempt::Failed { pause, retry_at: now + pause });
        if is_there {
            self.refund(address);
        }
    }

    fn refund(&mut self, address: SocketAddr) {
        self.cleared_at.entry(network_of(address)).and_modify(|at| *at = at.before(RATION.1));
    }

    /// Notes a handshake at an address in the key's record, be it a probe's or a link's.
    pub fn on_handshake(&mut self, key: PublicKey, address: SocketAddr) {
        self.refund(address);
        if let Some(Attempt::Failed { .. }) = self.attempts.get(&(key, address)) {
            self.attempts.remove(&(key, address));
        }
    }

    /// Forgets the addresses that no record names any more, and the networks that owe nothing.
    pub fn sweep(&mut self, now: Time, book: &Book) {
        self.cleared_at.retain(|_, at| *at > now);
        self.attempts.retain(|(key, address), attempt| {
            matches!(attempt, Attempt::UnderWay { .. })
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
