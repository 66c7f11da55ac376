//! Whom to ask for the receipts or shares of one block, and when.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::PACED_MESSAGES;
use crate::cx::Cx;
use crate::overlay::Contacts;
use crate::peers::Peers;
use crate::repair::Repair;
use crate::signal::Signal;
use crate::timing::HOUSEKEEPING;
use crate::wire::Message;
use crate::{Header, IndexSet, PeerId, Time};

/// The time between attempts, in which a receipt can go twice round the world. Each attempt asks
/// twice as many new collectors as the one before, up to 16 in a lane.
pub(crate) const RETRY: Duration = Duration::from_millis(750);
const MAX_DOUBLINGS: u32 = 4;
/// A peer that did not know the block has dropped the request. So each attempt also asks again this
/// many of those that were asked before, which takes a fifth of what its credit releases.
pub(super) const REPEATS: usize = 32;

/// A peer to ask now.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub peer: PeerId,
    /// True if it is to collect from its lane-mates too.
    pub lane: bool,
}

pub(crate) struct Asker {
    /// The contacts that were asked for their own receipts, and those that were asked to collect.
    asked: IndexSet,
    collectors: IndexSet,
    /// Those that have lately been sent the header, since the block no longer flows.
    reminded: IndexSet,
    /// How often it has asked, and when it next will.
    pub attempts: u32,
    pub ask_at: Time,
}

impl Asker {
    pub fn new(ask_at: Time) -> Self {
        let [asked, collectors, reminded] = [IndexSet::EMPTY; 3];
        Self { asked, collectors, reminded, attempts: 0, ask_at }
    }

    pub fn is_collector(&self, peer: PeerId) -> bool {
        self.collectors.contains(peer.0)
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.asked.remove(peer.0);
        self.collectors.remove(peer.0);
        self.reminded.remove(peer.0);
    }

    /// Begins an attempt, which asks more collectors in each lane that has members out of reach. From the second
    /// on, it also asks the contacts themselves, which may have signed while they were not linked.
    pub fn choose(
        &mut self,
        cx: &mut Cx,
        signers: &IndexSet,
        contacts: &Contacts,
        peers: &Peers,
    ) -> Vec<Request> {
        if self.attempts > 0 && !cx.repair.allows(cx.now, Repair::Receipts) {
            self.ask_at = cx.now + HOUSEKEEPING;
            return Vec::new();
        }
        // A peer may have had no time to check the header, or not yet have been told whose slot it is.
        if self.attempts < 2 || self.attempts.is_multiple_of(2) {
            self.reminded = IndexSet::default();
        }
        let links = &peers.links;
        let is_owing = |peer: &PeerId| {
            self.collectors.contains(peer.0)
                || (self.asked.contains(peer.0) && !signers.contains(peer.0))
        };
        let owing = links.live().filter(|peer| self.attempts > 1 && is_owing(peer));
        // Repeats would keep a congested link so, since each block that they delay adds its own.
        let owing = owing.filter(|&peer| !links.is_congested(peer));
        let owing = owing.choose_multiple(&mut cx.rng, REPEATS).into_iter();
        let mut requests = Vec::from_iter(
            owing.map(|peer| Request { peer, lane: self.collectors.contains(peer.0) }),
        );
        let is_out_of_reach = |peer: PeerId| {
            !signers.contains(peer.0) && !links.is_live(peer) && Some(peer) != peers.members.me()
        };
        let (epoch, lanes) = (contacts.epoch(), 0..contacts.lane_count());
        let is_hidden = |peer| epoch.validator(peer).is_some_and(|it| it.address.is_none());
        // Any lane's collector may be the only one that is linked to such a validator.
        let is_all_short = lanes.clone().any(|lane| {
            let mut members = epoch.lanes().members(lane).iter();
            (self.attempts > 1 || contacts.live(lane, links).next().is_none())
                && members.any(|&it| is_hidden(it) && is_out_of_reach(it))
        });
        for lane in lanes {
            let is_short =
                is_all_short || epoch.lanes().members(lane).iter().any(|&it| is_out_of_reach(it));
            let fresh = contacts.live(lane, links).filter(|peer| !self.collectors.contains(peer.0));
            let count = if is_short { 1 << self.attempts.min(MAX_DOUBLINGS) } else { 0 };
            for peer in fresh.choose_multiple(&mut cx.rng, count) {
                self.collectors.insert(peer.0);
                self.asked.insert(peer.0);
                requests.push(Request { peer, lane: true });
                if contacts.has_many_lanes() {
                    // As an entry it has been sent much, and would wait behind the upkeep of hundreds of links.
                    cx.raise(Signal::Favour(peer, usize::MAX));
                }
            }
            if is_short && self.attempts > 0 {
                let epoch = epoch.first_slot();
                cx.raise(Signal::NeedContacts { epoch, lane, count: 2 * count });
            }
        }
        if self.attempts > 0 {
            requests.extend(self.choose_links(signers, peers));
            cx.repair.spend(cx.now, Repair::Receipts, requests.len());
        }
        self.attempts += 1;
        // A collector has time to pass on half of a large lane.
        let rounds = epoch.lanes().members(0).len() / (2 * PACED_MESSAGES * Message::MAX_RECEIPTS);
        self.ask_at = cx.now + RETRY.max(HOUSEKEEPING * rounds as u32) + cx.repair.patience();
        requests
    }

    /// The linked validators that have not signed, and have not been asked.
    pub fn choose_links(&mut self, signers: &IndexSet, peers: &Peers) -> Vec<Request> {
        let is_new = |peer: &PeerId| !signers.contains(peer.0) && self.asked.insert(peer.0);
        peers.links.live().filter(is_new).map(|peer| Request { peer, lane: false }).collect()
    }

    /// Sends a request for receipts. If the block `is_late`, the peer may first need its header.
    pub fn ask_for_receipts(
        &mut self,
        cx: &mut Cx,
        request: Request,
        header: &Header,
        is_late: bool,
    ) {
        let Request { peer, lane } = request;
        if is_late && self.reminded.insert(peer.0) {
            cx.send(peer, Message::Headers(vec![*header]));
        }
        cx.send(peer, Message::WantReceipts { block: header.id(), lane });
    }
}
