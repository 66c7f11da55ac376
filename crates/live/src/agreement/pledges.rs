//! The word of validators that have no address, for nodes that cannot link to them.
//!
//! Such a validator signs a *pledge* that it has its current set, if a link asks. A link asks only while another of
//! its links goes by another set, and passes the pledges on to that one. They count there as the signers' own word
//! would, for as long as whoever brought them differs too.
//!
//! They may be the only ones to have their set. So a node that is outvoted asks those that differ, and passes their
//! pledges on to all its links. Those count for as long as it differs, or says that it is outvoted.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use swell_codec::Root;

use crate::cx::Cx;
use crate::dispersal::{Names, SetName};
use crate::membership::Membership;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{BlockId, Config, PeerId, PublicKey, Signature};

/// The tag of its optional message. An empty one asks for a pledge.
pub(crate) const PLEDGES: u8 = 155;
/// So many links are asked, the richest. A liar can have their pledges sent to it once on each link.
const MAX_ASKED: usize = 4 * Message::MAX_BATCH;
/// So many that one link has brought are kept. An honest one's richest links change seldom.
pub(super) const MAX_BROUGHT: usize = 4 * MAX_ASKED;

type Pledge = (SetName, (PublicKey, Signature));
/// The signers whose pledges each link has been sent.
type Sent = BTreeMap<PeerId, BTreeSet<PeerId>>;

#[derive(Default)]
pub(super) struct Pledges {
    own: Option<Message>,
    /// The links that have been asked since their last word, and their pledges.
    asked: BTreeMap<PeerId, Option<Pledge>>,
    /// Of this node's set, and while it is outvoted of others.
    sent: Sent,
    warned: Sent,
    /// The signers that each link has shown to have a set which this node lacked.
    brought: BTreeMap<PeerId, BTreeMap<PeerId, SetName>>,
}

impl Pledges {
    /// This node's own sets have changed.
    pub fn start_again(&mut self) {
        *self = Self { brought: std::mem::take(&mut self.brought), ..Self::default() };
    }

    pub fn on_link_down(&mut self, peer: PeerId) {
        self.sent.remove(&peer);
        self.warned.remove(&peer);
        self.on_rosters(peer);
        self.forget_brought_by(peer);
    }

    pub fn on_rosters(&mut self, peer: PeerId) {
        self.asked.remove(&peer);
    }

    /// Whether a link has brought any.
    pub fn has_any(&self) -> bool {
        !self.brought.is_empty()
    }

    pub fn forget_brought_by(&mut self, peer: PeerId) {
        self.brought.remove(&peer);
    }

    /// Asks the links that `agree`, and passes what they have answered on to those that `differ`.
    pub fn tend(&mut self, cx: &mut Cx, agree: &[PeerId], differ: &[PeerId], peers: &Peers) {
        let epoch = peers.members.current_epoch();
        let mut pledges = self.ask(cx, &richest_hidden(agree, peers));
        pledges.retain(|(_, (set, _))| *set == (epoch.first_slot(), epoch.fingerprint()));
        pass_on(cx, &pledges, differ, &mut self.sent);
    }

    /// Asks the links that `outvote` this node, and passes what they have answered on to all `links`.
    /// Says whether any of them has no address.
    pub fn warn(
        &mut self,
        cx: &mut Cx,
        outvote: &[PeerId],
        links: &[PeerId],
        peers: &Peers,
    ) -> bool {
        let hidden = richest_hidden(outvote, peers);
        if hidden.is_empty() {
            self.warned.clear();
        }
        let mut pledges = self.ask(cx, &hidden);
        pledges.retain(|(_, (set, _))| peers.members.current_epoch().yields_to(*set));
        pass_on(cx, &pledges, links, &mut self.warned);
        !hidden.is_empty()
    }

    /// Gives the pledges of those of these links that have answered.
    fn ask(&mut self, cx: &mut Cx, links: &[PeerId]) -> Vec<(PeerId, Pledge)> {
        let pledge_of = |&peer: &PeerId| {
            let answer = self.asked.entry(peer).or_insert_with(|| {
                cx.send(peer, Message::Optional(PLEDGES, Bytes::new()));
                None
            });
            Some((peer, (*answer)?))
        };
        links.iter().filter_map(pledge_of).collect()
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
        if bytes.is_empty() {
            let block = no_block((epoch.first_slot(), epoch.fingerprint()));
            let sign = || Names::sign(config, block, epoch).message_with_tag(PLEDGES);
            return cx.send(peer, self.own.get_or_insert_with(sign).clone());
        }
        let Some(names) = Names::read(bytes).filter(|it| it.block == no_block(it.set)) else {
            return;
        };
        for pledge in &names.signatures {
            let Some(signer) = epoch.find(&pledge.0).filter(|&it| Some(it) != members.me()) else {
                continue;
            };
            if signer == peer {
                if let Some(answer @ None) = self.asked.get_mut(&peer) {
                    *answer = names.is_valid(&config.chain, pledge).then_some((names.set, *pledge));
                }
            } else if epoch.yields_to(names.set) {
                let brought = self.brought.entry(peer).or_default();
                brought.retain(|_, set| epoch.yields_to(*set));
                if brought.len() < MAX_BROUGHT && names.is_valid(&config.chain, pledge) {
                    brought.insert(signer, names.set);
                }
            }
        }
    }

    /// The signers that have pledged a set which should be in force here, by the word of a link that `stands`.
    pub fn against(
        &self,
        stands: impl Fn(PeerId) -> bool,
        members: &Membership,
    ) -> BTreeSet<PeerId> {
        let is_lacked =
            |set: SetName| set.0 <= members.slot() && members.current_epoch().yields_to(set);
        let brought = self.brought.iter().filter(|(link, _)| stands(**link)).flat_map(|(_, it)| it);
        brought.filter(|(_, set)| is_lacked(**set)).map(|(&signer, _)| signer).collect()
    }
}

fn pass_on(cx: &mut Cx, pledges: &[(PeerId, Pledge)], links: &[PeerId], sent: &mut Sent) {
    for &link in links.iter().filter(|_| !pledges.is_empty()) {
        let (sent, mut by_set) = (sent.entry(link).or_default(), BTreeMap::<_, Vec<_>>::new());
        for (_, (set, pledge)) in pledges.iter().filter(|(signer, _)| sent.insert(*signer)) {
            by_set.entry(*set).or_default().push(*pledge);
        }
        for (set, all) in by_set {
            for batch in all.chunks(Message::MAX_BATCH) {
                let names = Names { block: no_block(set), set, signatures: batch.to_vec() };
                cx.send(link, names.message_with_tag(PLEDGES));
            }
        }
    }
}

pub(super) fn richest_hidden(links: &[PeerId], peers: &Peers) -> Vec<PeerId> {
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
