//! Small blocks, which two sources each push whole while the others only announce them.
//!
//! Only all of one source's segments together can be checked. If neither brings the block in time, as when it is invalid,
//! its chunks are asked for as any block's are.

use std::sync::Arc;

use swell_codec::Encoded;

use super::Follower;
use crate::cx::Cx;
use crate::signal::Signal;
use crate::transfers::Checked;
use crate::wire::Piece;
use crate::wire::relay::{MAX_SMALL_BYTES, Small};
use crate::{BlockId, Offence, PeerId};

impl Follower {
    pub(super) fn takes_small_whole(&self) -> bool {
        self.upstreams.iter().any(|it| it.small() == Small::Whole)
    }

    /// Takes a segment of a block that is being gathered, and that this source has announced.
    pub(super) fn on_segment(
        &mut self,
        cx: &mut Cx,
        from: PeerId,
        piece: Piece,
    ) -> Result<Checked, Offence> {
        let source = &mut self.upstreams[from.index()];
        let Some(ask) = source.asks.by_alias(piece.alias) else { return Ok(Checked::Uncheckable) };
        let Some(arrival) = self.arrivals.iter_mut().find(|it| it.id.root == ask.id.root) else {
            return Ok(Checked::Uncheckable);
        };
        let held = &arrival.held;
        let place = held.segment(piece.id).filter(|it| it.len() == piece.bytes.len());
        let place = place
            .filter(|_| held.layout().block_bytes() <= MAX_SMALL_BYTES)
            .ok_or(Offence::BadChunk)?;
        if ask.segments.insert(place.start, piece.bytes).is_some() {
            return Ok(Checked::Uncheckable);
        }
        ask.promise.owed = ask.promise.owed.saturating_sub(1);
        if ask.segments.len() < held.segments().count() {
            return Ok(Checked::New);
        }
        let bytes = Vec::from_iter(ask.segments.values().map(|it| &it[..])).concat();
        let block = swell_codec::encode(bytes.into())
            .ok()
            .filter(|it| it.commitment() == held.commitment());
        self.wholes.push((arrival.id, Arc::new(block.ok_or(Offence::BadChunk)?)));
        source.misses = 0;
        cx.raise(Signal::Gathered(arrival.id, cx.now));
        Ok(Checked::New)
    }

    /// A block that has come whole, and has its root.
    pub fn take_whole(&mut self) -> Option<(BlockId, Arc<Encoded>)> {
        self.wholes.pop()
    }
}
