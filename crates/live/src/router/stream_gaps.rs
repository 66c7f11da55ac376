//! Repair of the gaps in open streams, after a stall, a lost link or a restart.
//!
//! A reader needs every slice. So each node makes sure that those whom it feeds have the header of the newest one. A node
//! that then sees a gap asks a peer to announce the slices from that offset on, and fetches those as it would any block.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::Live;
use crate::catalog::BlobRecord;
use crate::wire::Message;
use crate::{BlockId, FollowerId, PeerId, PublicKey, Slice, Slot};

/// Slices take different paths, so one may be announced this much later than the next.
const REORDERING: Duration = Duration::from_millis(500);
/// With so few lanes a node has too few providers to rely on, so its lane-mates tell it too.
const FEW_LANES: usize = 2;

impl Live {
    /// Housekeeping for each stream that has no block yet.
    pub(super) fn tend_streams(&mut self) {
        for stream in self.catalog.streams() {
            let slices = self.catalog.open_stream(stream);
            let is_settled = |(it, _): &(&BlobRecord, _)| self.cx.now - it.seen_at >= REORDERING;
            let Some(last) = slices.iter().rposition(is_settled) else { continue };
            let (newest, gap) = (slices[last].0.header.id(), self.first_gap(&slices[..=last]));
            self.fed_peers(stream).into_iter().for_each(|peer| self.announce_slice(peer, newest));
            if let Some(offset) = gap.filter(|_| stream.proposer != self.peers.members.key()) {
                self.ask_for_gap(Message::WantSlices(stream.slot, stream.proposer, offset));
            }
        }
    }

    /// The offset of the first byte before the end of these `slices` that has not come, and is not being fetched.
    fn first_gap(&self, slices: &[(&BlobRecord, Slice)]) -> Option<u32> {
        let mut offset = 0;
        for (record, slice) in slices {
            let is_coming =
                !self.is_follower() || self.follower.held(record.header.id().root).is_some();
            if slice.offset > offset || !(record.is_rebuilt || is_coming) {
                return Some(offset);
            }
            offset = slice.offset + slice.bytes;
        }
        None
    }

    fn ask_for_gap(&mut self, request: Message) {
        for peer in self.follower.keepers() {
            self.follower.upstreams[peer.index()].send(request.clone());
        }
        let links = &mut self.peers.links;
        if let Some(peer) = links.live().filter(|&it| links.answers(it)).choose(&mut self.cx.rng) {
            links.try_ask(&mut self.cx, peer, request, true);
        }
    }

    /// The validators that rely on this node for a stream's headers.
    fn fed_peers(&self, stream: BlockId) -> Vec<PeerId> {
        let Some(epoch) = self.peers.members.epoch_of(stream.slot) else { return Vec::new() };
        let overlay = self.overlays.of(epoch);
        let subscribers = overlay.subscribers_in_order(self.cx.now, &self.peers.for_overlay());
        let lane = overlay.contacts().my_lane().filter(|_| epoch.lanes().count() <= FEW_LANES);
        let mates = lane.into_iter().flat_map(|it| overlay.contacts().live(it, &self.peers.links));
        let peers = subscribers.into_iter().map(|(_, peer)| peer).chain(mates);
        peers.filter(|&peer| Some(peer) != epoch.find(&stream.proposer)).collect()
    }

    /// Tells a follower that has just connected of the newest slice of each stream.
    pub(super) fn greet_with_slices(&mut self, follower: FollowerId) {
        for stream in self.catalog.streams() {
            if let Some(newest) = self.catalog.open_stream(stream).last().map(|it| it.0.header.id())
            {
                self.announce_slice(follower.connection(), newest);
            }
        }
    }

    pub(super) fn on_want_slices(
        &mut self,
        peer: PeerId,
        slot: Slot,
        proposer: PublicKey,
        offset: u32,
    ) {
        let root = swell_codec::Root::from_bytes([0; 32]);
        let slices = self.catalog.open_stream(BlockId { slot, proposer, root });
        let later = slices.iter().filter(|(_, slice)| slice.offset >= offset);
        for slice in Vec::from_iter(later.take(Message::MAX_SLICES).map(|it| it.0.header.id())) {
            self.announce_slice(peer, slice);
        }
    }

    /// Gives a validator or a follower the header of a slice.
    pub(super) fn announce_slice(&mut self, peer: PeerId, slice: BlockId) {
        let Some(follower) = FollowerId::of(peer) else {
            return self.transfers.announce(&mut self.cx, peer, slice);
        };
        if let Some(record) = self.catalog.blob(slice).filter(|_| self.is_for(follower, slice)) {
            let message = Message::AnnounceBlob(record.alias, record.header.clone());
            self.send_about(follower, record.alias, message);
        }
    }
}
