//! Joining a peer's packets into [runs](crate::wire::Run), for the node, the simulator and the fuzzer alike.

use std::collections::BTreeMap;

use bytes::Bytes;
use swell_codec::Hashed;

use crate::wire::{OpenRun, Packet, Piece, PieceId};
use crate::{Input, PeerId};

/// An input that waits for the protocol, and that the next packet may join.
#[derive(Clone, Debug)]
pub enum Coalescing {
    /// A packet that may begin a run, or an input that cannot change, such as a run that has been hashed.
    Input(Input),
    /// A run that may still grow.
    Open(PeerId, OpenRun),
}

impl Coalescing {
    /// Joins the `next` input to this one, if the two make a run. Otherwise it gives that input back.
    pub fn join(&mut self, mut next: Input) -> Option<Self> {
        let is_joined = match (&mut *self, &mut next) {
            (Self::Open(from, run), Input::Packet(peer, packet)) if from == peer => {
                run.try_push(packet)
            }
            (Self::Input(Input::Packet(from, first)), Input::Packet(peer, packet))
                if from == peer =>
            {
                OpenRun::of(first, packet).map(|run| *self = Self::Open(*peer, run)).is_some()
            }
            _ => false,
        };
        (!is_joined).then_some(Self::Input(next))
    }

    /// The input, with its chunks hashed if it is a run.
    pub fn close(self) -> Input {
        match self {
            Self::Input(input) => input,
            Self::Open(peer, run) => Input::Run(peer, run.hash()),
        }
    }

    /// Its chunks that have yet to be hashed, for a caller that hashes those of many inputs side by side.
    pub fn unhashed(&self) -> &[Bytes] {
        match self {
            Self::Open(_, run) => run.chunks(),
            Self::Input(Input::Packet(
                _,
                Packet { piece: Some(Piece { id: PieceId::Chunk(_), bytes, .. }), .. },
            )) => std::slice::from_ref(bytes),
            Self::Input(_) => &[],
        }
    }

    /// The input, with the hashes of its [unhashed](Self::unhashed) chunks, which are the next in `batch`.
    pub fn close_with(self, batch: &mut impl Iterator<Item = Hashed>) -> Input {
        let has_chunk = !self.unhashed().is_empty();
        match self {
            Self::Open(peer, run) => Input::Run(peer, run.close(batch)),
            Self::Input(mut input) => {
                if let Input::Packet(_, Packet { piece: Some(piece), .. }) = &mut input
                    && has_chunk
                {
                    piece.hashed = batch.next().map(Box::new);
                }
                input
            }
        }
    }

    /// Joins the inputs of several `reads` of a socket in one turn. Runs are hashed at the end of each read.
    pub fn of_reads(
        reads: impl IntoIterator<Item = impl IntoIterator<Item = Input>>,
    ) -> Vec<Input> {
        let (mut joined, mut latest) = (Vec::<Self>::new(), BTreeMap::new());
        for read in reads {
            for input in read {
                let Input::Packet(peer, _) = input else {
                    latest.clear();
                    joined.push(Self::Input(input));
                    continue;
                };
                let unjoined = match latest.get(&peer).and_then(|&at| joined.get_mut(at)) {
                    Some(last) => Self::join(last, input),
                    None => Some(Self::Input(input)),
                };
                if let Some(unjoined) = unjoined {
                    latest.insert(peer, joined.len());
                    joined.push(unjoined);
                }
            }
            joined = joined.into_iter().map(|it| Self::Input(it.close())).collect();
        }
        joined.into_iter().map(Self::close).collect()
    }
}
