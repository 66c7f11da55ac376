//! The validators whose lists this node can read only by dialling them, or through a relay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use swell_types::seam::Command;
use swell_types::{PeerId, Time, quorum};

use crate::cx::{Cx, Env, LINGER};

/// A validator that has not linked is dialled again after this long, which is a dial's longest back-off.
const DIAL_AGAIN: Duration = Duration::from_secs(6);

#[derive(Clone, Debug, Default)]
pub struct Strangers {
    dialled_at: BTreeMap<PeerId, Time>,
}

impl Strangers {
    /// Dials `most` of these peers at most: first those that it has not tried, in their order.
    pub fn dial(&mut self, cx: &mut Cx, mut peers: Vec<PeerId>, most: usize) {
        let tried_at = |peer: &PeerId| self.dialled_at.get(peer).copied();
        peers.retain(|peer| {
            !cx.members.is_hidden(*peer)
                && tried_at(peer).is_none_or(|at| cx.now - at >= DIAL_AGAIN)
        });
        peers.sort_by_key(tried_at);
        for peer in peers.into_iter().take(most.min(cx.links.dial_budget)) {
            self.dialled_at.insert(peer, cx.now);
            cx.command(Command::Dial(peer, LINGER));
        }
    }
}

/// The other validators of a small set, or a large set's sample, whose lists can make this node accept a header.
pub fn sample<'a>(cx: &Env<'a>) -> &'a [PeerId] {
    let all = cx.quorum.candidates();
    &all[..all.len().min(quorum::SMALL_SET)]
}

/// The other validators with no address, in the small sets that have begun. A large set's links speak for their lanes.
pub fn behind_nat(cx: &Env) -> impl Iterator<Item = PeerId> + use<> {
    let last = cx.quorum.epoch().first_slot();
    let sets =
        cx.members.epochs().iter().filter(|it| it.first_slot() <= last && !quorum::is_large(it));
    let peers = sets.flat_map(|set| quorum::validators(set));
    let hidden = peers.filter(|&it| cx.members.is_hidden(it) && Some(it) != cx.members.me());
    BTreeSet::from_iter(hidden).into_iter()
}
