//! Knocks: one short datagram that asks whether a key is at an address, for a seventieth of the bytes of a failed probe.
//!
//! A knock and its answer are [checks](super::multipath) of a link whose name and key follow from the public key. So only a
//! node with that key answers, sentries let both through, and an earlier release drops them. The answer repeats a random
//! nonce, which shows that the address wants a probe. It proves no key.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use quinn_proto::Transmit;
use swell_protocol::{PublicKey, Time};

use super::Transport;
use super::budget::Priority;
use super::multipath::{Check, LinkName, Token};
use crate::clock::Now;
use crate::random::random_bytes;
use crate::socket::Route;

/// A knock is forgotten after this long. The directory's ration bounds how many go in that time.
const PATIENCE: Duration = Duration::from_secs(2);

/// The name and the key of the checks that knock for one public key.
#[derive(Clone, Copy)]
struct Door(LinkName, [u8; 32]);

impl Door {
    fn of(key: PublicKey) -> Self {
        let secret = blake3::derive_key("swell 1 knock", &key.0);
        Self(*secret.first_chunk().expect("it has 32"), secret)
    }

    fn seal(self, nonce: [u8; 8], is_answer: bool) -> Vec<u8> {
        let (is_joined, is_alarm, rank, number, token) = (false, false, None, 0, Token::default());
        Check { is_answer, is_joined, is_alarm, rank, number, nonce, token }.seal(self.0, &self.1)
    }
}

struct Knock {
    key: PublicKey,
    door: Door,
    nonce: [u8; 8],
    sent_at: Time,
}

pub(super) struct Knocks {
    own: Door,
    open: BTreeMap<(LinkName, SocketAddr), Knock>,
    answered: VecDeque<(PublicKey, SocketAddr)>,
}

impl Knocks {
    pub fn new(key: PublicKey) -> Self {
        Self { own: Door::of(key), open: BTreeMap::new(), answered: VecDeque::new() }
    }
}

impl Transport {
    /// Asks whether this key is at the address. [`poll_answered_knock`](Self::poll_answered_knock) says if it is.
    pub fn knock(&mut self, now: Now, key: PublicKey, remote: SocketAddr) {
        let (door, nonce) = (Door::of(key), *random_bytes().first_chunk().expect("it has 32"));
        self.knocks.open.retain(|_, it| now.time - it.sent_at < PATIENCE);
        self.knocks.open.insert((door.0, remote), Knock { key, door, nonce, sent_at: now.time });
        let route = Route { remote, local_ip: None };
        self.send_to_stranger(now, route, &door.seal(nonce, false), Priority::High);
    }

    pub fn poll_answered_knock(&mut self) -> Option<(PublicKey, SocketAddr)> {
        self.knocks.answered.pop_front()
    }

    /// Takes a check that belongs to no link. Returns false if it is neither a knock for this node nor the answer to one.
    pub(super) fn on_knock(
        &mut self,
        now: Now,
        route: Route,
        name: LinkName,
        bytes: &[u8],
    ) -> bool {
        let Knocks { own, open, answered } = &mut self.knocks;
        let knock = open.get(&(name, route.remote));
        let door = knock.map(|it| it.door).or(Some(*own).filter(|it| it.0 == name));
        let Some(check) = door.and_then(|door| Check::open(bytes, &door.1)) else { return false };
        match knock {
            Some(knock) if check.is_answer && check.nonce == knock.nonce => {
                answered.push_back((knock.key, route.remote));
                open.remove(&(name, route.remote));
            }
            None if !check.is_answer => {
                let answer = own.seal(check.nonce, true);
                if let Some(priority) = self.gate.may_reply(now.time, route.remote) {
                    self.send_to_stranger(now, route, &answer, priority);
                }
            }
            _ => return false,
        }
        true
    }

    fn send_to_stranger(&mut self, now: Now, route: Route, datagram: &[u8], priority: Priority) {
        self.wire.buffer.clear();
        self.wire.buffer.extend_from_slice(datagram);
        let (destination, src_ip, size) = (route.remote, route.local_ip, datagram.len());
        let transmit = Transmit { destination, ecn: None, size, segment_size: None, src_ip };
        self.wire.reply(now.real, &transmit, priority);
    }
}
