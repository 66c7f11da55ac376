//! The pieces that come in: each is checked, and then offered to the peers that are owed it.

use swell_codec::Chunk;

use super::{State, Transfer};
use crate::cx::Cx;
use crate::transfers::env::Env;
use crate::transfers::verified::Checked;
use crate::wire::{Hop, Message, Piece, PieceId};
use crate::{IndexSet, Offence, PeerId, Time};

impl Transfer {
    /// A piece has crossed the link, and has yet to be checked.
    pub fn on_arrival(&mut self, now: Time, peer: PeerId, id: PieceId) {
        if let (PieceId::Chunk(_), State::Fetching(fetcher)) = (id, &mut self.state) {
            fetcher.on_arrival(now, peer);
        }
    }

    /// Checks a piece, and only then offers it to those who are owed it.
    pub fn accept(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        piece: &Piece,
        env: &Env,
    ) -> Result<Checked, Offence> {
        if self.is_serving() && !self.is_seed(peer, piece) {
            self.turn_away(cx, peer);
            return Ok(Checked::Held);
        }
        let checked = self.held.check(piece)?;
        if checked != Checked::Uncheckable {
            self.on_checked(cx, peer, (piece, 1), checked, env);
        }
        Ok(checked)
    }

    /// Keeps the `new` chunks of a run that has been checked, and offers them likewise.
    pub fn accept_run(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        pieces: (&Piece, usize),
        new: Vec<Chunk>,
        env: &Env,
    ) -> Checked {
        let checked = self.held.add_run(new);
        self.on_checked(cx, peer, pieces, checked, env);
        checked
    }

    /// Acts on so many consecutive pieces of one group, which are good and held.
    fn on_checked(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        (piece, count): (&Piece, usize),
        checked: Checked,
        env: &Env,
    ) {
        let (live, ids) = (self.live.as_ref(), || piece.id.and_following(count));
        let is_from_proposer = self.is_proposer(peer);
        let is_seed = self.is_seed(peer, piece);
        let Some(group) = self.held.group_of(piece.id) else { return };
        let lane = live.map(|live| live.epoch.lanes().lane_of_group(group));
        let is_my_lane = live.is_some_and(|live| Some(live.my_lane) == lane);
        let is_from_member = live.is_some_and(|live| live.epoch.lanes().lane_of(peer) == lane);
        match &mut self.state {
            _ if is_seed => {}
            State::Fetching(fetcher) => {
                self.senders.insert(peer.0);
                if let Some(lane) = lane.filter(|_| piece.hop == Hop::Relay && is_from_member) {
                    fetcher.on_relayed(cx, peer, lane);
                }
            }
            State::Decoding if is_my_lane => _ = self.senders.insert(peer.0),
            _ => self.turn_away(cx, peer),
        }
        if is_seed && is_my_lane {
            self.copy_to_mates(cx, ids(), env);
        } else if !is_from_proposer {
            self.end_lone();
        }
        if checked == Checked::New {
            self.used_at = cx.now;
            self.feeds.on_new_pieces();
            if is_my_lane {
                self.feeds.add_to_lane(PieceId::Proof(group as u16));
                ids().for_each(|id| self.feeds.add_to_lane(id));
            }
            if let (PieceId::Chunk(_), State::Fetching(fetcher)) = (piece.id, &mut self.state) {
                self.gained_at = cx.now;
                self.first_chunk_at.get_or_insert(cx.now);
                ids().for_each(|_| fetcher.on_chunk(cx.now, peer, lane));
                let is_by_name = !fetcher.follows_lanes() && piece.hop == Hop::Relay;
                let source = (peer, lane.filter(|_| !is_by_name));
                cx.records.on_chunk(
                    cx.now,
                    self.id(),
                    source,
                    count as u32,
                    cx.counters.received_bytes.total(),
                );
                if is_seed {
                    self.report_seeds(cx, env);
                }
                self.decode_if_ready(cx, env);
            }
        }
    }

    /// Makes a block old that was missed in an outage. It is still live at lane-mates and providers, which would send
    /// all of it ahead of every newer block. So each is stopped, whether or not it has begun.
    pub fn retire_as_missed(&mut self, cx: &mut Cx, env: &Env) {
        if let Some(live) = self.live.as_ref().filter(|_| !self.is_whole()) {
            let (lanes, overlay) = (live.epoch.lanes(), env.overlays.of(&live.epoch));
            let providers = (0..lanes.count()).filter_map(|lane| overlay.provider(lane));
            let mates = lanes.members(live.my_lane).iter().copied();
            self.unstopped = mates.chain(providers).map(|peer| peer.0).collect();
        }
        self.retire(cx);
        for &peer in env.peers.links.linked() {
            self.stop_if_missed(cx, peer);
        }
    }

    pub(super) fn stop_if_missed(&mut self, cx: &mut Cx, peer: PeerId) {
        if let (State::Fetching(fetcher), None) = (&mut self.state, &self.live)
            && self.unstopped.remove(peer.0)
            && !self.stopped.contains(peer.0)
        {
            // The Stop ends an open request too.
            fetcher.on_link_down(peer);
            cx.send(peer, Message::Stop(self.label.id()));
        }
    }

    fn is_seed(&self, peer: PeerId, piece: &Piece) -> bool {
        piece.hop == Hop::Seed && self.is_proposer(peer) && !self.is_whole()
    }

    fn turn_away(&mut self, cx: &mut Cx, peer: PeerId) {
        if self.stopped.insert(peer.0) {
            cx.send(peer, Message::Stop(self.id()));
        }
    }

    fn copy_to_mates(&mut self, cx: &mut Cx, seeds: impl Iterator<Item = PieceId>, env: &Env) {
        self.used_at = cx.now;
        if let Some(live) = self.live.as_ref().filter(|_| !self.feeds.has_seeds()) {
            let mates = env.overlays.of(&live.epoch).contacts().of_lane(live.my_lane);
            for mate in mates.filter(|&mate| env.peers.links.get(mate).is_some()) {
                self.open_copy(cx, mate);
                self.limit_feed(mate, env);
            }
        }
        for id in seeds {
            if !self.keeps_seed(id, env) {
                self.feeds.add_seed(id);
            }
        }
    }

    pub fn on_holding(&mut self, cx: &mut Cx, peer: PeerId, chunks: &IndexSet, env: &Env) {
        match &mut self.state {
            State::Publishing(seeder) => {
                seeder.recall_lost(cx.now, peer, chunks);
                seeder.on_holding(peer, chunks, env)
            }
            State::Fetching(fetcher) => fetcher.on_holding(cx, peer, chunks, &self.held, env),
            _ => self.review_ration(peer, chunks, env),
        }
    }
}
