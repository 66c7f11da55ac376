//! Forwarding a poll and its signed answer between two validators that cannot dial each other.
//!
//! The answer signs the asker's nonce, so a relay can drop it but can neither forge nor replay it.

use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::seam::Command;
use swell_types::wire::lookup::{Lookup, Statement};
use swell_types::{Dropped, Offence, PeerId, PublicKey, Signature, Time};

use crate::cx::Cx;
use crate::links;

/// A relay forwards one poll for each asker and target in this long.
const GAP: Duration = Duration::from_millis(1500);
/// It forwards this many for each asker in that time.
const MAX_PER_ASKER: usize = 32;

#[derive(Clone, Copy, Debug)]
struct Forwarded {
    at: Time,
    is_answered: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Relay {
    /// The recent polls, by asker and target.
    forwarded: BTreeMap<(PeerId, PeerId), Forwarded>,
}

/// True if a statement has its signer's signature. Otherwise it bans the peer that has sent it.
pub fn check(cx: &mut Cx, from: PeerId, statement: &Statement, signature: Signature) -> bool {
    let is_signed = statement.signer.signed(&statement.signed_bytes(&cx.config.chain), &signature);
    if !is_signed {
        cx.command(Command::Ban(from, Offence::Malformed));
    }
    is_signed
}

impl Relay {
    pub fn on_tick(&mut self, now: Time) {
        self.forwarded.retain(|_, poll| now - poll.at < GAP);
    }

    pub fn on_poll(&mut self, cx: &mut Cx, from: PeerId, target: PublicKey, nonce: u64) {
        let link = cx.members.find(&target).and_then(|peer| cx.link(peer));
        let (Some(link), Some(asker)) = (link, cx.members.key_of(from)) else { return };
        let theirs = self.forwarded.range((from, PeerId(0))..=(from, PeerId(u32::MAX)));
        if theirs.count() >= MAX_PER_ASKER
            || self.forwarded.contains_key(&(from, link.peer))
            || !links::has_room(link)
        {
            return cx.command(Command::Dropped(Dropped::Request));
        }
        self.forwarded.insert((from, link.peer), Forwarded { at: cx.now, is_answered: false });
        cx.send(link.peer, Lookup::PollFor { asker, nonce });
    }

    /// Forwards a signed answer. The asker bans a relay that passes on a forgery.
    pub fn on_answer(
        &mut self,
        cx: &mut Cx,
        from: PeerId,
        statement: &Statement,
        signature: Signature,
    ) {
        let Some(asker) = cx.members.find(&statement.asker) else { return };
        let poll = self.forwarded.get_mut(&(asker, from));
        if poll.is_some_and(|poll| !std::mem::replace(&mut poll.is_answered, true))
            && check(cx, from, statement, signature)
        {
            cx.send(asker, Lookup::Signed { statement: Box::new(statement.clone()), signature });
        }
    }
}
