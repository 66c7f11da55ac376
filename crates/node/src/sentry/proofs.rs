//! Whose proofs a sentry checks. A check takes 50 µs, and any host that has shown its address may ask for one.

use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};

use swell_protocol::Time;

use crate::transport::{Budget, Rate, host};

/// Strangers' hosts are hashed to so many budgets.
const HOSTS: usize = 4096;
/// A process proves its key five times a second at most, and its spare may share its host.
const EACH_HOST: Rate = Rate::per_second(10, 20);
/// All strangers together take a twentieth of a core at most.
const ALL_HOSTS: Rate = Rate::per_second(1000, 100);
/// So many hosts that have proved the key keep budgets of their own, since the node most likely returns from one of them.
const KNOWN_HOSTS: usize = 8;

pub struct Proofs {
    hasher: RandomState,
    hosts: Vec<Budget>,
    all_hosts: Budget,
    /// The latest is last.
    known: Vec<(IpAddr, Budget)>,
}

impl Default for Proofs {
    fn default() -> Self {
        let (hasher, all_hosts, known) = Default::default();
        Self { hasher, hosts: vec![Budget::default(); HOSTS], all_hosts, known }
    }
}

impl Proofs {
    pub fn may_check(&mut self, now: Time, sender: SocketAddr) -> bool {
        if let Some((_, budget)) = self.known.iter_mut().find(|it| it.0 == host(sender)) {
            return budget.spend(now, EACH_HOST);
        }
        self.hosts[self.hasher.hash_one(host(sender)) as usize % HOSTS].spend(now, EACH_HOST)
            && self.all_hosts.spend(now, ALL_HOSTS)
    }

    pub fn on_proved(&mut self, sender: SocketAddr) {
        self.known.retain(|it| it.0 != host(sender));
        self.known.push((host(sender), Budget::default()));
        self.known.drain(..self.known.len().saturating_sub(KNOWN_HOSTS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sender(nth: u32) -> SocketAddr {
        (nth.to_be_bytes(), 7400).into()
    }

    #[test]
    fn one_host_keeps_out_no_other_and_all_hosts_keep_out_none_that_has_proved_the_key() {
        let (mut proofs, now) = (Proofs::default(), Time::ZERO);
        proofs.on_proved(sender(0));
        assert_eq!((0..5000).filter(|_| proofs.may_check(now, sender(1))).count(), 20);
        assert_eq!((2..5000).filter(|&nth| proofs.may_check(now, sender(nth))).count(), 80);
        assert!(proofs.may_check(now, sender(0)));
    }
}
