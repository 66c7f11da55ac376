//! Taking the lists in, and deciding which of their blocks to fetch.

use std::sync::Arc;

use swell_codec::Root;

use super::listers::{Listers, are_mostly_of, are_over};
use super::lists::Lists;
use super::pages::{End, Holding, Stock, read_listed};
use super::strays::{self, Stray};
use super::{Canvass, Inherited, Inventory, LINKS_TIME, Unjudged};
use crate::catalog::Record;
use crate::cx::Cx;
use crate::membership::Membership;
use crate::recovery::owed;
use crate::signal::Signal;
use crate::transfers::Env;
use crate::{BlockId, ChainId, Dropped, Epoch, Header, IndexSet, PeerId, Time};

/// All peers together may list so many headers that cannot be judged, and as many strays.
const MAX_UNJUDGED: usize = 1 << 16;
/// A pass decides on so many of those headers, since each costs the check of a signature.
const MAX_DECIDED: usize = 256;

impl Inventory {
    /// The headers in a part of an answer, if that was asked for. Each must be judged, and then [added](Self::add).
    pub fn on_listed(&mut self, cx: &mut Cx, peer: PeerId, bytes: &[u8]) -> Vec<(Holding, Header)> {
        let (salt, mut headers) = read_listed(bytes).unwrap_or_default();
        let open = self.lists.as_mut().and_then(|lists| lists.open(peer, salt));
        let Some(open) = open else { return Vec::new() };
        headers.truncate(open.room);
        open.room -= headers.len();
        cx.raise(Signal::Keep(peer, LINKS_TIME));
        headers
    }

    /// The end of an answer, or the answer to a greeting.
    pub fn on_end(&mut self, cx: &mut Cx, peer: PeerId, bytes: &[u8], env: &Env) {
        let Some(lists) = &mut self.lists else { return };
        if let &[stock] = bytes {
            lists.on_greeted_back(cx.now, peer, Stock::read(stock));
        } else if let Some(End { salt, next, known: held }) = End::read(bytes) {
            let known = lists.on_end(peer, salt, next).unwrap_or_default();
            for listed in held.into_iter().zip(known).filter(|(held, _)| held.is_any()) {
                self.add(cx, peer, listed, env);
            }
        }
    }

    /// A `link` has passed on the answer of a `peer` that has no address.
    pub fn on_listed_via(
        &mut self,
        cx: &mut Cx,
        (link, peer): (PeerId, PeerId),
        bytes: &[u8],
        chain: &ChainId,
        env: &Env,
    ) {
        let most = MAX_UNJUDGED / self.hidden.len().max(1);
        let (mut hidden, now) = (std::mem::take(&mut self.hidden), cx.now);
        let is_excused = |header: &Header| self.is_excused(now, peer, header, env);
        let answer = hidden.on_answer(cx, (link, peer), bytes, chain, is_excused);
        self.hidden = hidden;
        for (held, header) in answer.unwrap_or_default() {
            self.listed_at = now;
            // An emptied node keeps a published block under its own header, if enough list that.
            if !self.has_kept_disk && !held.is_stand_in() && self.is_oversized(&header) {
                self.add_within(cx, (peer, most), (held, header), env);
            } else if !self.add_stray(peer, (held, header), most) {
                cx.count_drop(Dropped::Claim);
            }
        }
    }

    /// A peer has answered the canvass. So many are asked that their number vouches for nothing over the limit.
    pub fn on_canvassed(&mut self, cx: &mut Cx, peer: PeerId, bytes: &[u8], chain: &ChainId) {
        let answer = self.canvass.as_mut().and_then(|it| it.on_answer(cx, peer, bytes, chain));
        for (held, header) in answer.unwrap_or_default() {
            self.listed_at = cx.now;
            if self.is_oversized(&header) || !self.add_stray(peer, (held, header), MAX_UNJUDGED) {
                cx.count_drop(Dropped::Claim);
            }
        }
    }

    /// Whether a hidden peer's list has more time for this block, which must be over the limit. It has if the block is no
    /// liar's junk. An emptied node can tell that of too few, so it first gives any as long as it gives strays.
    fn is_excused(&self, now: Time, peer: PeerId, header: &Header, env: &Env) -> bool {
        let rivals = self.unjudged.get(&header.id()).into_iter().flatten();
        let others = rivals.filter(|it| it.header == *header).flat_map(|it| it.listers.iter());
        let listers = IndexSet::from_iter(others.chain([peer.0]));
        let is_early = self.lists.as_ref().is_some_and(|it| it.age(now) < strays::TIME);
        self.is_oversized(header)
            && (env.catalog.get(header.id()).is_some()
                || self.is_vouched_for(&listers, header.slot, &env.peers.members)
                || (is_early && !self.has_kept_disk))
    }

    fn is_oversized(&self, header: &Header) -> bool {
        header.commitment.layout().block_bytes() > self.max_block_bytes
    }

    /// A link holds this block.
    pub fn add(&mut self, cx: &mut Cx, peer: PeerId, listed: (Holding, Header), env: &Env) {
        if let Some(peers) = self.lists.as_ref().map(|lists| lists.len().max(1)) {
            self.add_within(cx, (peer, MAX_UNJUDGED / peers), listed, env);
        }
    }

    /// A peer holds this block, and may bring the `most` that are new.
    fn add_within(
        &mut self,
        cx: &mut Cx,
        (peer, most): (PeerId, usize),
        (held, header): (Holding, Header),
        env: &Env,
    ) {
        let id = header.id();
        self.listed_at = cx.now;
        let known = env.catalog.unexpired(id).filter(|it| !it.is_stand_in && !held.is_stand_in());
        if !self.has_kept_disk
            && known.is_some_and(|it| it.lease.is_none() || it.inherited.is_some())
        {
            self.judged.push((id, held.left()));
        }
        let has_room = match held.is_stand_in() {
            true => !self.doubts(id.slot) || self.add_stray(peer, (held, header), most),
            false => known.is_some() || self.add_unjudged(peer, (held, header), most),
        };
        if !has_room {
            cx.count_drop(Dropped::Claim);
        } else if !held.is_stand_in() && !owed::has_whole(&header, env) {
            self.signed.extend((!self.has_kept_disk).then_some(id));
            let listers = self.listers_of(id);
            listers.all.insert(peer.0);
            if held.is_whole() {
                listers.whole.insert(peer.0);
            }
        }
    }

    /// Notes the slot in which a root has been listed.
    fn listers_of(&mut self, id: BlockId) -> &mut Listers {
        let listers = self.roots.entry(id.root).or_default();
        listers.last_slot = listers.last_slot.max(Some(id.slot));
        listers
    }

    pub fn take_judged(&mut self) -> Vec<(BlockId, f64)> {
        std::mem::take(&mut self.judged)
    }

    /// Says whether there was room among this peer's `most`.
    fn add_stray(&mut self, peer: PeerId, (held, header): (Holding, Header), most: usize) -> bool {
        let has_room = self.strays.add(peer, (header, held.left()), held.is_whole(), most);
        if has_room && !self.has_kept_disk {
            self.lists.iter_mut().for_each(Lists::on_new_header);
        }
        let listers = has_room.then(|| self.listers_of(header.id()));
        if let Some(listers) = listers.filter(|_| held.is_whole()) {
            let left = listers.supplied.entry(peer).or_default();
            *left = left.max(held.left());
        }
        has_room
    }

    /// The same for a header that could not be judged.
    fn add_unjudged(
        &mut self,
        peer: PeerId,
        (held, header): (Holding, Header),
        most: usize,
    ) -> bool {
        if let Some(earlier) = self.unvouched.remove(&header.id()) {
            self.unjudged.entry(header.id()).or_default().extend(earlier);
        }
        let mut rivals = self.unjudged.get_mut(&header.id()).into_iter().flatten();
        if let Some(known) = rivals.find(|it| it.header == header) {
            known.listers.insert(peer.0);
            known.left = known.left.max(held.left());
            return true;
        }
        let brought = self.brought.entry(peer).or_default();
        *brought += 1;
        if *brought <= most {
            let rivals = self.unjudged.entry(header.id()).or_default();
            // An honest peer has one header of a block.
            if rivals.iter().all(|it| !it.listers.contains(peer.0)) {
                let listers = IndexSet::from_iter([peer.0]);
                rivals.push(Unjudged { header, listers, left: held.left() });
                self.lists
                    .iter_mut()
                    .filter(|_| !self.has_kept_disk)
                    .for_each(Lists::on_new_header);
            }
        }
        *brought <= most
    }

    /// Once the lists have ended: the next blocks to fetch beyond those that were judged, and that are not `seen_to`.
    /// Strays whose time is over wait until the node `is_ready`. It does not run while the node `is_held_up` by clients' fetches.
    pub fn inherit(
        &mut self,
        (now, is_ready, is_held_up): (Time, bool, bool),
        is_seen_to: impl Fn(Root, f64) -> bool,
        has_failed: impl Fn(Root) -> bool,
        env: &Env,
    ) -> Vec<Inherited> {
        let (members, peers) =
            (&env.peers.members, self.lists.as_ref().map_or(1, Lists::len).max(1));
        let mut inherited = Vec::new();
        let next = std::iter::from_fn(|| self.unjudged.pop_first()).take(MAX_DECIDED);
        for it in Vec::from_iter(next.flat_map(|(_, rivals)| rivals)) {
            let (header, root) = (it.header, it.header.id().root);
            let is_doubted = self.doubts(header.slot);
            if self.can_spare(root, members) || (!is_doubted && env.catalog.has_deleted(root)) {
                continue;
            }
            // The chain may yet name a slot that is not over, and must then hear of its header as a new one.
            let is_vouched_for = self.is_vouched_for(&it.listers, header.slot, members);
            if header.slot < members.slot() && is_vouched_for {
                inherited.push(Inherited::Vouched(header, it.left));
            } else if is_vouched_for
                || (is_doubted && !env.catalog.is_further_root(&header, members))
            {
                for peer in it.listers.iter() {
                    let is_whole = self.roots.get(&root).is_some_and(|it| it.whole.contains(peer));
                    self.strays.add(
                        PeerId(peer),
                        (header, it.left),
                        is_whole,
                        MAX_UNJUDGED / peers,
                    );
                }
            }
            if !is_vouched_for && !self.has_kept_disk {
                self.unvouched.entry(header.id()).or_default().push(Unjudged { left: 0.0, ..it });
            }
        }
        self.has_headers |= self.unjudged.is_empty();
        let takes_saves = !env.custody.has_failed_lately(now) && !env.custody.is_slow(now);
        self.strays.tend(now, takes_saves && !is_held_up);
        let is_open = is_ready || self.awaits_strays(now);
        if !inherited.is_empty() || !self.unjudged.is_empty() || !is_open {
            return inherited;
        }
        let mut strays = std::mem::take(&mut self.strays);
        let is_wanted = |&(header, left): &Stray| {
            self.may_take(&header, members) && !is_seen_to(header.id().root, left)
        };
        let room = (env.catalog.room_for_strays(members), env.peers.capacity.downlink());
        let is_there = |peer| env.peers.links.is_live(peer) || members.is_hidden(peer);
        strays.set_aside(|peer, root| {
            is_there(peer) && has_failed(root) && !self.is_deleted(now, root, env)
        });
        let has_come = |it: &Header| {
            owed::has_whole(it, env) || env.catalog.waiting_for_room(it.id().root).is_some()
        };
        let taken = strays.take(now, room, has_come, is_wanted);
        self.strays = strays;
        for (peer, (header, left)) in taken {
            self.roots.entry(header.id().root).or_default().all.insert(peer.0);
            inherited.push(Inherited::Stray(peer, header, left));
        }
        inherited
    }

    /// Once those have been taken in: the blocks of which a lane may be too little. Peers do not compare past sets, so
    /// this node may lack theirs.
    pub fn take_laneless(&mut self, env: &Env) -> Vec<Header> {
        let members = &env.peers.members;
        let ids =
            if self.unjudged.is_empty() { std::mem::take(&mut self.signed) } else { [].into() };
        let is_laneless = |record: &&Record| {
            let id = record.header.id();
            let listers = IndexSet::from_iter(self.listers(id.root).map(|it| it.0));
            let will_do = |epoch: &Arc<Epoch>| self.will_do(epoch, listers, members);
            id.slot < members.current_epoch().first_slot()
                && !record.is_stand_in
                && !(record.is_for_all() && members.epoch_of(id.slot).is_some_and(will_do))
        };
        let records = ids.into_iter().filter_map(|id| env.catalog.unexpired(id));
        records.filter(is_laneless).map(|it| it.header).collect()
    }

    /// Whether a block with these listers is safe if this node goes by this past set: most of that set must hold it. If it
    /// gives a validator no lane, so must most of the current set, and nobody else, or the true set may be a larger one.
    fn will_do(&self, past: &Epoch, mut listers: IndexSet, members: &Membership) -> bool {
        let current = members.current_epoch();
        let is_left_out =
            past.find(&members.key()).is_none() && current.find(&members.key()).is_some();
        let may_be_larger = listers.iter().any(|it| past.validator(PeerId(it)).is_none())
            || !are_over(2, &listers, current)[0];
        members.me().into_iter().for_each(|me| _ = listers.insert(me.0));
        match self.is_mesh(current) {
            true => are_over(2, &listers, past)[0] && !(is_left_out && may_be_larger),
            false => are_mostly_of(&listers, past),
        }
    }

    /// Whether a stray is not safe, and is within the limit or was when an honest peer took it. A proposer must not
    /// get a chain to vote for a block over the limit.
    fn may_take(&self, header: &Header, members: &Membership) -> bool {
        let is_within = !self.is_oversized(header);
        let Some(listers) = self.roots.get(&header.id().root) else { return is_within };
        // Once the lists are gone, a node with few links could not be shown that the limit was higher.
        let is_last_chance = !is_within && members.is_out_of_reach();
        (is_within || self.is_vouched_for(&listers.any(), header.slot, members))
            && (is_last_chance || !self.is_safe_with(&listers.lasting(), members))
    }

    /// Whether all that was listed has been decided on, but for strays that wait behind others.
    pub fn is_inherited(&self, now: Time) -> bool {
        self.unjudged.is_empty()
            && self.strays.are_taken(now)
            && self.canvass.as_ref().is_none_or(Canvass::is_over)
    }
}
