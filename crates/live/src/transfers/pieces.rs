//! The arrival of a piece: it goes to its block, or waits for its header or its proof.

use super::transfer::Transfer;
use super::waiting::{Awaited, Waiting};
use super::{Checked, Env, Transfers};
use crate::catalog::Meaning;
use crate::cx::Cx;
use crate::signal::{Alias, Signal};
use crate::wire::{Hop, Piece, PieceId};
use crate::{Dropped, PeerId, Purpose};

impl Transfers {
    /// Whether a piece can be checked at once, or has room to wait.
    pub fn can_take(&self, peer: PeerId, meaning: Meaning, piece: &Piece) -> bool {
        let must_wait = || match meaning {
            Meaning::Unknown => true,
            Meaning::Refused => false,
            Meaning::Block(alias) => self.memory.by_alias(alias).is_some_and(|transfer| {
                let group = transfer.held().group_of(piece.id);
                matches!(piece.id, PieceId::Chunk(_))
                    && group.is_some_and(|g| !transfer.held().proofs().contains(g))
            }),
        };
        self.waiting.has_room(peer) || !must_wait()
    }

    /// Takes in a piece, and returns what its bytes are to be counted as. `None` means that its block
    /// is known and not in memory.
    pub fn on_piece(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        meaning: Meaning,
        piece: Piece,
        env: &Env,
    ) -> Option<Purpose> {
        let purpose = purpose_of(&piece);
        let is_useful = match meaning {
            Meaning::Block(alias) => {
                if let Some(is_useful) = self.give_to_twins(cx, peer, alias, &piece, env) {
                    return Some(if is_useful { purpose } else { Purpose::Surplus });
                }
                let transfer = self.memory.by_alias_mut(alias)?;
                transfer.on_arrival(cx.now, peer, piece.id);
                accept(cx, transfer, &mut self.waiting, [peer; 2], piece, env)
            }
            Meaning::Unknown => {
                self.waiting.add(cx.now, Awaited::Header(peer, piece.alias), peer, piece);
                true
            }
            Meaning::Refused => {
                cx.count_drop(Dropped::UnwantedPiece);
                false
            }
        };
        Some(if is_useful { purpose } else { Purpose::Surplus })
    }

    /// A peer's alias has got its meaning, so the pieces that overtook its header can go on.
    pub fn on_meaning(
        &mut self,
        cx: &mut Cx,
        peer: PeerId,
        theirs: Alias,
        meaning: Meaning,
        env: &Env,
    ) {
        if let Meaning::Block(alias) = meaning
            && let Some(transfer) = self.memory.by_alias_mut(alias)
        {
            transfer.on_announced(cx.now, peer);
        }
        if meaning != Meaning::Unknown {
            let awaited = Awaited::Header(peer, theirs);
            for (_, piece) in self.deferred.release(awaited) {
                // It may have to wait for its proof, in a room that is smaller.
                match self.can_take(peer, meaning, &piece) {
                    true => _ = self.on_piece(cx, peer, meaning, piece, env),
                    false => cx.count_drop(Dropped::UncheckablePiece),
                }
            }
            for (_, piece) in self.waiting.release(awaited) {
                self.on_piece(cx, peer, meaning, piece, env);
            }
        }
    }
}

/// Gives a piece to its block, and says whether it was, or may yet be, of use. The `sender` answers
/// for its truth, and the `peer` has the credit.
pub(super) fn accept(
    cx: &mut Cx,
    transfer: &mut Transfer,
    waiting: &mut Waiting,
    [sender, peer]: [PeerId; 2],
    piece: Piece,
    env: &Env,
) -> bool {
    if transfer.held().segment(piece.id).is_some() {
        return transfer.accept_segment(cx, sender, piece);
    }
    let is_needed = transfer.fetcher().is_some();
    let checked = transfer.accept(cx, peer, &piece, env);
    if checked == Ok(Checked::New) && transfer.is_wanted_of(peer, piece.id) {
        cx.raise(Signal::Useful(peer, 1));
    }
    match (checked, piece.id) {
        (Err(offence), _) => {
            cx.raise(Signal::Offence(sender, offence));
            return false;
        }
        (Ok(Checked::Held), _) => return false,
        (Ok(Checked::Uncheckable), id) => {
            let group = transfer.held().group_of(id).expect("an uncheckable chunk has a group");
            waiting.add(cx.now, Awaited::Proof(transfer.alias(), group as u16), peer, piece);
        }
        (Ok(Checked::New), PieceId::Proof(group)) => {
            for (sender, chunk) in waiting.release(Awaited::Proof(transfer.alias(), group)) {
                // A relay owes its own proofs, and must not win a race with those of its challenger.
                let earner = if transfer.is_relayed(group, env) { peer } else { sender };
                accept(cx, transfer, waiting, [sender, earner], chunk, env);
            }
        }
        (Ok(Checked::New), PieceId::Chunk(_)) => {}
    }
    is_needed
}

/// What a piece that is of use counts as.
pub(crate) fn purpose_of(piece: &Piece) -> Purpose {
    match (piece.id, piece.hop) {
        (PieceId::Proof(_), _) => Purpose::Proof,
        (_, Hop::Seed) => Purpose::Seed,
        (_, Hop::Copy) => Purpose::Copy,
        (_, Hop::Relay) => Purpose::Relay,
    }
}
