//! Which peers' datagrams reach a tenant, at one of a sentry's ports.
//!
//! A peer is *admitted* while the tenant dials it or has a link with it, which the sentry sees from what the tenant
//! sends. Anybody else gets a budget, for datagrams that could begin or resume a link. So junk ends here.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use swell_protocol::Time;

use crate::transport::{Budget, Rate, could_be_a_strangers, host};

/// A link that is up carries a packet every 12 s.
const FLOW_LIFE: Duration = Duration::from_secs(40);
/// Several times the links of the largest node. A further peer is treated as a stranger.
const MAX_FLOWS: usize = 16_384;
/// Strangers' hosts are hashed to so many budgets.
const HOSTS: usize = 4096;
/// A handshake takes some four datagrams, and several nodes may share a host.
const EACH_HOST: Rate = Rate::per_second(100, 400);
/// All strangers together get 12 Mbps at most. The burst is for a large set whose nodes all dial at once.
const ALL_HOSTS: Rate = Rate::per_second(1000, 2000);

struct Flow {
    until: Time,
    /// Which of this host's addresses the peer uses.
    local_ip: Option<IpAddr>,
}

#[derive(Clone, Copy, Default)]
struct Host {
    budget: Budget,
    /// The stranger that was last let through, and which of this host's addresses it used.
    last: Option<(SocketAddr, Option<IpAddr>)>,
}

pub struct Flows {
    admitted: HashMap<SocketAddr, Flow>,
    hasher: RandomState,
    hosts: Vec<Host>,
    all_hosts: Budget,
}

impl Default for Flows {
    fn default() -> Self {
        let (admitted, hasher, all_hosts) = Default::default();
        Self { admitted, hasher, hosts: vec![Host::default(); HOSTS], all_hosts }
    }
}

impl Flows {
    /// True if all that comes from this peer is passed on.
    pub fn is_admitted(&mut self, peer: SocketAddr, local_ip: Option<IpAddr>) -> bool {
        self.admitted.get_mut(&peer).map(|flow| flow.local_ip = local_ip).is_some()
    }

    /// Whether to pass on a datagram of a peer that is not admitted.
    pub fn lets_in(
        &mut self,
        now: Time,
        (peer, local_ip): (SocketAddr, Option<IpAddr>),
        datagram: &[u8],
    ) -> bool {
        if !could_be_a_strangers(datagram) {
            return false;
        }
        let host = &mut self.hosts[self.hasher.hash_one(host(peer)) as usize % HOSTS];
        let is_paid = host.budget.spend(now, EACH_HOST) && self.all_hosts.spend(now, ALL_HOSTS);
        if is_paid {
            host.last = Some((peer, local_ip));
        }
        is_paid
    }

    /// Notes that the tenant sends to a peer, and gives the local address from which that must leave.
    pub fn on_sent(&mut self, now: Time, peer: SocketAddr, admits: bool) -> Option<IpAddr> {
        if let Some(flow) = self.admitted.get_mut(&peer) {
            flow.until = if admits { now + FLOW_LIFE } else { flow.until };
            return flow.local_ip;
        }
        let last = self.hosts[self.hasher.hash_one(host(peer)) as usize % HOSTS].last;
        let local_ip = last.filter(|it| it.0 == peer).and_then(|it| it.1);
        if admits && self.admitted.len() < MAX_FLOWS {
            self.admitted.insert(peer, Flow { until: now + FLOW_LIFE, local_ip });
        }
        local_ip
    }

    pub fn expire(&mut self, now: Time) {
        self.admitted.retain(|_, flow| flow.until > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(nth: u32) -> SocketAddr {
        (nth.to_be_bytes(), 7400).into()
    }

    #[test]
    fn only_a_peer_that_the_tenant_has_admitted_passes_freely_and_only_for_a_time() {
        let (mut flows, now) = (Flows::default(), Time::ZERO);
        flows.on_sent(now, peer(1), false);
        flows.on_sent(now, peer(2), true);
        assert_eq!([1, 2].map(|nth| flows.is_admitted(peer(nth), None)), [false, true]);
        flows.on_sent(now + FLOW_LIFE / 2, peer(2), false);
        flows.expire(now + FLOW_LIFE);
        assert!(!flows.is_admitted(peer(2), None));
        (0..2 * MAX_FLOWS as u32).for_each(|nth| _ = flows.on_sent(now, peer(nth), true));
        assert_eq!(flows.admitted.len(), MAX_FLOWS);
    }

    #[test]
    fn one_host_cannot_spend_the_budget_of_all_and_all_cannot_pass_it() {
        let (mut flows, short) = (Flows::default(), [0x40; 50]);
        let mut passed =
            |nth, datagram: &[u8]| flows.lets_in(Time::ZERO, (peer(nth), None), datagram);
        assert!(!passed(0, &[0; 50]) && !passed(0, &[0x40; 1400]));
        assert_eq!((0..5000).filter(|_| passed(0, &short)).count(), 400);
        assert_eq!((1..50_000).filter(|&nth| passed(nth, &short)).count(), 1600);
    }
}
