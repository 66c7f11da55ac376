//! Chooses the peers that a drain asks, and sends them its offers.
//!
//! A block of which nobody in reach has enough chunks is handed over as a *part*. A validator that is down may have
//! the rest, so the drainer's chunks must not be lost. The drainer names its chunks, and a peer that has them all
//! confirms the root as if it had the block. A node confirms no further chunk while it drains, so a part never goes
//! out of date.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::SliceRandom;
use swell_types::seam::Command;
use swell_types::wire::List;
use swell_types::wire::repair::{Body, ROOTS_PER_MESSAGE, Repair};
use swell_types::{ClaimKey, IndexSet, PeerId, Time, quorum};

use super::debts::Debts;
use super::relayed::{RelayedConfirmers, address, relay_to, sign_relayed};
use crate::cx::{Cx, LINGER, PRICE_PER_TICK};
use crate::holdings::Holdings;

/// Blocks are first offered to just enough peers. More are asked each time this has passed: one, and one more for
/// each so many that it takes to be enough.
const WIDEN_EVERY: Duration = Duration::from_secs(1);
const PEERS_PER_SPARE: usize = 8;
/// Another peer is asked in place of one that has not linked this long after its first dial.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
const OFFERS_PER_TICK: usize = 4;
/// Validators that cannot be dialled are asked only if the others are too few, or after so many widenings.
const STEPS_BEFORE_RELAYS: usize = 30;

const NAME_EVERY: Duration = Duration::from_secs(1);

/// True if these peers cannot all be liars. A node with two thirds of the stake needs most of the rest.
pub fn are_enough(cx: &Cx, peers: &IndexSet) -> bool {
    let of_rest = || cx.quorum.weight(peers).without(cx.quorum.epoch(), cx.members.me());
    cx.quorum.includes_honest(peers) || (quorum::is_own(cx.members) && of_rest().is_supermajority())
}

#[derive(Clone, Debug, Default)]
pub struct Offers {
    pub relayed: RelayedConfirmers,
    /// The last tick at which no debt was open.
    settled_at: Time,
    /// When each peer that has no link was first dialled, and when last.
    dialled: BTreeMap<PeerId, (Time, Time)>,
    /// When this node next names its parts.
    name_at: Time,
}

impl Offers {
    /// A drain has begun or ended.
    pub fn restart(&mut self, now: Time) {
        self.settled_at = now;
        self.dialled.clear();
    }

    pub fn on_tick(&mut self, cx: &mut Cx, holdings: &Holdings, debts: &mut Debts) {
        for peer in Vec::from_iter(debts.confirmers()) {
            match cx.link(peer) {
                Some(_) => cx.command(Command::Keep(peer, LINGER)),
                None => self.relayed.ask(cx, peer, debts.nonce),
            }
        }
        if debts.open().next().is_none() || cx.is_follower() {
            self.settled_at = cx.now;
            return;
        }
        let (linked, mut to_dial): (Vec<_>, Vec<_>) =
            self.peers_to_ask(cx).into_iter().partition(|&peer| cx.is_live(peer));
        for peer in linked {
            self.dialled.remove(&peer);
            cx.command(Command::Keep(peer, LINGER));
            self.offer(cx, holdings, debts, peer, peer);
        }
        let mut hidden = Vec::from_iter(to_dial.extract_if(.., |peer| cx.members.is_hidden(*peer)));
        // They share the relays' budgets.
        hidden.shuffle(cx.rng);
        for peer in hidden {
            if self.relayed.reaches(cx, peer)
                && let Some(relay) = relay_to(cx, peer)
            {
                self.offer(cx, holdings, debts, relay, relay);
                self.offer(cx, holdings, debts, peer, relay);
            }
            self.relayed.ask(cx, peer, debts.nonce);
        }
        // Those that are down must not use up the dials.
        to_dial.sort_by_key(|peer| self.dialled.get(peer).map(|&(_, last)| last));
        for peer in to_dial.into_iter().take(cx.links.dial_budget) {
            self.dialled.entry(peer).or_insert((cx.now, cx.now)).1 = cx.now;
            cx.command(Command::Dial(peer, LINGER));
        }
    }

    /// Enough peers that are linked or may soon be, some spare ones, and those before them that seem to be down.
    fn peers_to_ask(&self, cx: &Cx) -> Vec<PeerId> {
        let steps = (cx.now - self.settled_at).div_duration_f64(WIDEN_EVERY) as usize;
        let (mut peers, mut hopeful, mut most) = (Vec::new(), IndexSet::EMPTY, None);
        let (in_reach, hidden): (Vec<_>, Vec<_>) = (cx.quorum.candidates().iter())
            .partition(|&&peer| cx.is_live(peer) || !cx.members.is_hidden(peer));
        let first_hidden = in_reach.len();
        let hidden = hidden.into_iter().filter(|&peer: &PeerId| cx.link(peer).is_none());
        for (nth, peer) in in_reach.into_iter().chain(hidden).enumerate() {
            if nth == first_hidden && most.is_some() && steps < STEPS_BEFORE_RELAYS {
                break;
            }
            peers.push(peer);
            let dialled = self.dialled.get(&peer);
            if cx.is_live(peer) || dialled.is_none_or(|&(at, _)| cx.now - at < DIAL_PATIENCE) {
                hopeful.insert(peer.0);
                let count = hopeful.len() as usize;
                if most.is_none() && are_enough(cx, &hopeful) {
                    most = Some(count + steps * (1 + count / PEERS_PER_SPARE));
                }
                if most == Some(count) {
                    break;
                }
            }
        }
        peers
    }

    /// Offers debts to a peer, on its own link or a relay's.
    fn offer(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        debts: &mut Debts,
        peer: PeerId,
        link: PeerId,
    ) {
        let Some(nonce) = debts.nonce else { return };
        for _ in 0..OFFERS_PER_TICK * cx.scale() {
            if cx.budget(link) <= PRICE_PER_TICK * cx.scale() / 2 {
                return;
            }
            let roots = debts.next_offer(cx.now, peer, link == peer, ROOTS_PER_MESSAGE).into_iter();
            let blocks = Vec::from_iter(roots.filter_map(|root| {
                Some((
                    holdings.ledger.get(root)?.commitment,
                    debts.term(cx.now, root, &holdings.ledger.retention)?,
                ))
            }));
            let (blocks, stamp) = (List(blocks), cx.now.as_nanos());
            let offer = match () {
                _ if blocks.0.is_empty() => None,
                _ if link == peer => Some(Repair::Offer { nonce, blocks }),
                _ => sign_relayed(cx, peer, nonce, stamp, Body::Offer { blocks }),
            };
            offer.into_iter().for_each(|offer| _ = cx.request(link, offer));
        }
    }

    /// Names this node's chunks of each open debt that repair has sought in vain. A supplied block was confirmed whole.
    pub fn name_parts(&mut self, cx: &mut Cx, holdings: &Holdings, debts: &Debts) {
        let Some(nonce) = debts.nonce else { return };
        if cx.now < self.name_at || holdings.is_unread() {
            return;
        }
        self.name_at = cx.now + NAME_EVERY;
        for root in holdings.jobs.stalled().filter(|&root| debts.is_open(root)) {
            let Some(entry) = holdings.ledger.get(root) else { continue };
            let chunks = entry.readable();
            if (1..entry.k()).contains(&chunks.len())
                && !entry.has_unreadable()
                && entry.lease(ClaimKey::Pinned).is_none()
            {
                for peer in debts.asked() {
                    let chunks = chunks.clone();
                    if cx.is_live(peer) {
                        cx.request(peer, Repair::Part { nonce, root, chunks });
                    } else if self.relayed.reaches(cx, peer)
                        && let Some((relay, letter)) =
                            address(cx, peer, nonce, Body::Part { root, chunks })
                    {
                        cx.request(relay, letter);
                    }
                }
            }
        }
    }
}
