//! The word of validators that have no address, for nodes that cannot link to them.
//!
//! Such a validator signs a *pledge* that it has its current set, if a link asks. A link asks only while another of
//! its links goes by another set, and passes the pledges on to that one. They count there as the signers' own word
//! would, for as long as whoever brought them differs too.
//!
//! They may be the only ones to have their set. So a node that is outvoted asks those that differ, and passes their
//! pledges on to the links that agree with it. Those count for as long as it says that it is outvoted.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use swell_codec::Root;

use crate::cx::Cx;
use crate::dispersal::{Names, SetName};
use crate::membership::Membership;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{BlockId, Config, Epoch, PeerId, PublicKey, Signature};

/// The tag of its optional message. An empty one asks for a pledge.
pub(crate) const PLEDGES: u8 = 155;
/// So many links are asked, the richest. A liar can have their pledges sent to it once on each link.
const MAX_ASKED: usize = 4 * Message::MAX_BATCH;

#[derive(Default)]
pub(super) struct Pledges {
    own: Option<Message>,
    /// The links that have been asked about the current set, and their pledges.
    asked: BTreeMap<PeerId, Option<(PublicKey, Signature)>>,
    /// The signers whose pledges each link has been sent.
    sent: BTreeMap<PeerId, BTreeSet<PeerId>>,
    /// The same while it is outvoted: the links that have been asked since their last word, and what each has been sent.
    challenged: BTreeSet<PeerId>,
    warned: BTreeMap<PeerId, BTreeSet<PeerId>>,
    /// Those of sets that this node lacks, by signer.
    brought: BTreeMap<PeerId, Brought>,
}

struct Brought {
    set: SetName,
    pledge: (PublicKey, Signature),
    link: PeerId,
}

impl Pledges {
    /// This node's own sets have changed.
    pub fn start_again(&mut self) {
        *self = Self { brought: std::mem::take(&mut self.brought), ..Self::default() };
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.asked.remove(&peer);
        self.sent.remove(&peer);
        self.warned.remove(&peer);
        self.on_rosters(peer);
        self.forget_brought_by(peer);
    }

    pub fn on_rosters(&mut self, peer: PeerId) {
        self.challenged.remove(&peer);
    }

    pub fn forget_brought_by(&mut self, peer: PeerId) {
        self.brought.retain(|_, it| it.link != peer);
    }

    /// Asks the links that `outvote` this node, and passes what they have answered on to those that `agree` with it.
    /// Says whether any of them has no address.
    pub fn warn(
        &mut self,
        cx: &mut Cx,
        outvote: &[PeerId],
        agree: &[PeerId],
        peers: &Peers,
    ) -> bool {
        let hidden = richest_hidden(outvote, peers);
        if hidden.is_empty() {
            self.warned.clear();
            return false;
        }
        for &peer in hidden.iter().filter(|&&peer| self.challenged.insert(peer)) {
            cx.send(peer, Message::Optional(PLEDGES, Bytes::new()));
        }
        for &signer in &hidden {
            let Some(&Brought { set, pledge, .. }) = self.brought.get(&signer) else { continue };
            let names = Names { block: no_block(set), set, signatures: vec![pledge] };
            for &peer in
                agree.iter().filter(|&&it| self.warned.entry(it).or_default().insert(signer))
            {
                cx.send(peer, names.message_with_tag(PLEDGES));
            }
        }
        true
    }

    /// Asks the links that `agree`, and passes what they have answered on to those that `differ`.
    pub fn tend(&mut self, cx: &mut Cx, agree: &[PeerId], differ: &[PeerId], peers: &Peers) {
        let epoch = peers.members.current_epoch();
        let hidden = richest_hidden(agree, peers);
        for &peer in &hidden {
            self.asked.entry(peer).or_insert_with(|| {
                cx.send(peer, Message::Optional(PLEDGES, Bytes::new()));
                None
            });
        }
        for &peer in differ {
            let sent = self.sent.entry(peer).or_default();
            let pledged = hidden.iter().filter_map(|it| Some((*it, (*self.asked.get(it)?)?)));
            let news = Vec::from_iter(pledged.filter(|it| sent.insert(it.0)).map(|it| it.1));
            for batch in news.chunks(Message::MAX_BATCH) {
                let set = (epoch.first_slot(), epoch.fingerprint());
                let names = Names { block: no_block(set), set, signatures: batch.to_vec() };
                cx.send(peer, names.message_with_tag(PLEDGES));
            }
        }
    }

    /// A pledge that does not hold is skipped.
    pub fn on_message(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        bytes: Bytes,
        config: &Config,
        members: &Membership,
    ) {
        let epoch = members.current_epoch();
        let own_set = (epoch.first_slot(), epoch.fingerprint());
        if bytes.is_empty() {
            let sign = || Names::sign(config, no_block(own_set), epoch).message_with_tag(PLEDGES);
            return cx.send(peer, self.own.get_or_insert_with(sign).clone());
        }
        let Some(names) = Names::read(bytes).filter(|it| it.block == no_block(it.set)) else {
            return;
        };
        for pledge in &names.signatures {
            let Some(signer) = epoch.find(&pledge.0).filter(|&it| Some(it) != members.me()) else {
                continue;
            };
            if signer == peer && names.set == own_set {
                if let Some(answer @ None) = self.asked.get_mut(&peer) {
                    *answer = names.is_valid(&config.chain, pledge).then_some(*pledge);
                }
            } else if epoch.yields_to(names.set)
                && (signer == peer || self.brought.get(&signer).is_none_or(|it| it.link != signer))
                && names.is_valid(&config.chain, pledge)
            {
                self.brought
                    .insert(signer, Brought { set: names.set, pledge: *pledge, link: peer });
            }
        }
    }

    /// The signers that have pledged a set which should be in force here, each with the link that brought that.
    pub fn against<'a>(
        &'a self,
        epoch: &'a Epoch,
        members: &'a Membership,
    ) -> impl Iterator<Item = (PeerId, PeerId)> {
        let is_lacked = |set: SetName| set.0 <= members.slot() && epoch.yields_to(set);
        self.brought
            .iter()
            .filter(move |it| is_lacked(it.1.set))
            .map(|(&signer, it)| (signer, it.link))
    }
}

fn richest_hidden(links: &[PeerId], peers: &Peers) -> Vec<PeerId> {
    let epoch = peers.members.current_epoch();
    let is_hidden = |&peer: &PeerId| epoch.validator(peer).is_some_and(|it| it.address.is_none());
    let mut hidden = Vec::from_iter(links.iter().copied().filter(is_hidden));
    hidden.sort_by_key(|&peer| Reverse(epoch.stake(peer)));
    hidden.truncate(MAX_ASKED);
    hidden
}

/// A pledge is the [name](Names) of a set for its first slot, and for a root that no block has.
fn no_block(set: SetName) -> BlockId {
    BlockId { slot: set.0, root: Root::from_bytes([0; 32]) }
}
