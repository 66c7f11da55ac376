//! What peers may make this node spend on headers that it has refused.
//!
//! Such a header is checked only for its signer's sake, who may lose its disk. Nobody must be able to
//! use up the check of one that an honest peer sends. So each peer has [`Shares`] of its own, and each
//! question of this node's pays for the headers that answer it.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Checked;
use crate::shares::Shares;
use crate::wire::Message;
use crate::{ChainId, Header, PeerId, Signature, Time};

/// The checks in a second, and for how long they are saved up: for each peer, and for all beyond that.
const EACH: (f64, Duration) = (0.5, Duration::from_secs(4));
const COMMON: (f64, Duration) = (100.0, Duration::from_secs(1));
/// A peer can save up the answers to so many headers.
const MAX_OWED: usize = 256;
/// So many of a peer's headers are remembered to have failed. Those that are held are tried at every tick.
const MAX_FAILED: usize = 8;

#[derive(Default)]
struct Sender {
    /// How many headers it may still send in answer to questions.
    owed: usize,
    failed: VecDeque<Signature>,
}

pub(crate) struct Glances {
    shares: Shares,
    /// One for each validator or upstream at most.
    senders: FxHashMap<PeerId, Sender>,
}

impl Glances {
    pub fn new() -> Self {
        Self { shares: Shares::new(EACH, COMMON), senders: FxHashMap::default() }
    }

    /// This node sends a message, which headers may answer.
    pub fn on_sent(&mut self, peer: PeerId, message: &Message) {
        let count = match message {
            Message::Find(_) => Message::MAX_BATCH,
            Message::Watch(_) | Message::Want { .. } => 1,
            _ => return,
        };
        let owed = &mut self.senders.entry(peer).or_default().owed;
        *owed = MAX_OWED.min(*owed + count);
    }

    /// Checks a peer's header if it can be paid for. It `may_answer` a question if its root is sought or held.
    pub fn check(
        &mut self,
        now: Time,
        peer: PeerId,
        (header, may_answer): (Header, bool),
        chain: &ChainId,
    ) -> Option<Checked<Header>> {
        let Sender { owed, failed } = self.senders.entry(peer).or_default();
        if failed.contains(&header.signature) {
            return None;
        } else if may_answer && *owed > 0 {
            *owed -= 1;
        } else if !self.shares.try_spend(now, peer, 1) {
            return None;
        }
        let checked = Checked::header(header, chain);
        if checked.is_none() {
            failed.truncate(MAX_FAILED - 1);
            failed.push_front(header.signature);
        }
        checked
    }
}
