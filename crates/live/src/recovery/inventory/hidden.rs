//! The lists of validators that have no address, for a node that has none either, or has left the set. The two never link.
//!
//! A link that has an address passes each question and answer on, or drops it, and keeps nothing. An answer is signed, so
//! that link can only withhold it, and another is then asked. It has only stand-ins and blocks over the limit,
//! since links know the headers of the others. Most become [strays](super::strays), and are sought [through carriers](crate::recovery::Afar).

mod canvass;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

pub(super) use self::canvass::Canvass;
use super::pages::{
    END, FIRST, Holding, Salt, id_bytes, listed_bytes, read_headers, take, take_id,
};
use crate::catalog::Record;
use crate::cx::Cx;
use crate::peers::Peers;
use crate::wire::Message;
use crate::{BlockId, ChainId, Config, Header, PeerId, PublicKey, Signature, Slot, Time};

/// The tags of the optional messages: a question, and its answer.
pub(crate) const LIST_VIA: u8 = 163;
pub(crate) const LISTED_VIA: u8 = 164;

/// An answer has so many headers, which fit in the smallest packet, and is made from so many records.
const MAX_HEADERS: usize = 6;
const MAX_LOOKED: usize = 1024;
/// No longer one is passed on. It might not fit a packet beside an acknowledgement, and its bearer would be banned.
const MAX_BODY_BYTES: usize = 1024;
/// A question is put again, through another link, after this long: while it is waited for, and later.
const RETRY: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];
/// A list that was not whole is begun again after this long.
const PARTIAL_GAP: Duration = Duration::from_secs(10);

/// One of those messages, on its way to the validator with this key or from it.
pub(crate) enum Via<'a> {
    To(PublicKey, &'a [u8]),
    From(PublicKey, &'a [u8]),
}

impl<'a> Via<'a> {
    pub fn read(mut bytes: &'a [u8]) -> Option<Self> {
        let ([is_from], key) = (take(&mut bytes)?, PublicKey(take(&mut bytes)?));
        let via = if is_from == 0 { Self::To(key, bytes) } else { Self::From(key, bytes) };
        (bytes.len() <= MAX_BODY_BYTES).then_some(via)
    }

    pub fn message(&self, tag: u8) -> Message {
        let (Self::To(key, body) | Self::From(key, body)) = self;
        let is_from = u8::from(matches!(self, Self::From(..)));
        Message::Optional(tag, [&[is_from][..], &key.0, body].concat().into())
    }
}

/// The answer to a question, if that makes sense. It `is_partial` if some custody is unread or lost.
pub(crate) fn answer_via<'a, I: Iterator<Item = &'a Record>>(
    mut question: &[u8],
    records_from: impl FnOnce(BlockId) -> I,
    holding: impl Fn(&Record) -> Holding,
    is_partial: bool,
    config: &Config,
) -> Option<Vec<u8>> {
    let (salt, from) = (take(&mut question)?, take_id(&mut question)?);
    let (mut listed, mut next) = (Vec::new(), END);
    for (looked, record) in records_from(from).enumerate() {
        if looked == MAX_LOOKED || listed.len() == MAX_HEADERS {
            next = record.header.id();
            break;
        }
        // The asker's links may be too few to vouch for one that is over a lowered limit.
        let is_oversized = record.header.commitment.layout().block_bytes() > config.max_block_bytes;
        let is_listed = record.is_stand_in || record.has_guessed_lease() || is_oversized;
        let held = is_listed.then(|| holding(record)).filter(|it| it.is_any());
        let held = held.map(|it| if record.has_guessed_lease() { it.as_stand_in() } else { it });
        listed.extend(held.map(|it| (it, record.header)));
    }
    let body =
        Vec::from_iter(id_bytes(next).chain([is_partial.into()]).chain(listed_bytes(&listed)));
    let signature = config.key.sign(&statement(&config.chain, (salt, from), &body));
    Some([&signature.0[..], &body].concat())
}

fn statement(chain: &ChainId, (salt, from): (Salt, BlockId), body: &[u8]) -> Vec<u8> {
    [&chain.statement(b"swell list", from), &salt[..], body].concat()
}

struct List {
    key: PublicKey,
    /// Where it begins, and where it goes on.
    first: BlockId,
    from: BlockId,
    salt: Salt,
    is_partial: bool,
    /// The link that brought the last answer, until the next question has gone through it.
    link: Option<PeerId>,
    due_at: Time,
    /// When it was begun, and when it last went on, unless it has once been gone through.
    times: Option<[Time; 2]>,
}

impl List {
    fn question(&self) -> Vec<u8> {
        self.salt.into_iter().chain(id_bytes(self.from)).collect()
    }

    /// It has so long for each answer, and so long in all.
    fn is_awaited(&self, now: Time, [each, all]: [Duration; 2]) -> bool {
        self.times.is_some_and(|[began, went_on]| now - went_on < each && now - began < all)
    }
}

#[derive(Default)]
pub(super) struct HiddenLists(BTreeMap<PeerId, List>);

impl HiddenLists {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_over(&self, peer: PeerId) -> bool {
        self.0.get(&peer).is_some_and(|list| list.from == END)
    }

    /// Begins a validator's list at this slot, unless that has been done.
    pub fn add(&mut self, cx: &mut Cx, (peer, key): (PeerId, PublicKey), slot: Slot) {
        let first = BlockId { slot, ..FIRST };
        self.0.entry(peer).or_insert_with(|| List {
            key,
            first,
            from: first,
            salt: cx.rng.random(),
            is_partial: false,
            link: None,
            due_at: cx.now,
            times: Some([cx.now; 2]),
        });
    }

    /// Sends the questions that are due, and says whether no list is waited for.
    pub fn ask(&mut self, cx: &mut Cx, patience: [Duration; 2], peers: &Peers) -> bool {
        let (now, links) = (cx.now, &peers.links);
        let can_pass = |&peer: &PeerId| {
            links.is_recent(peer)
                && !peers.members.is_hidden(peer)
                && links.has_spare_room(now, peer)
        };
        for list in self.0.values_mut().filter(|it| it.from < END && now >= it.due_at) {
            let any = || links.live().filter(can_pass).choose(&mut cx.rng);
            if let Some(link) = list.link.take().filter(can_pass).or_else(any) {
                cx.send(link, Via::To(list.key, &list.question()).message(LIST_VIA));
                list.due_at = now + RETRY[usize::from(!list.is_awaited(now, patience))];
            }
        }
        self.0.values().all(|list| !list.is_awaited(now, patience))
    }

    /// What this validator has listed, if a `link` has brought its answer to the open question.
    ///
    /// Blocks over a lowered limit can make a list long. So an answer that passes one which `is_excused` uses none of
    /// the list's time. A liar can pass each only once.
    pub fn on_answer(
        &mut self,
        cx: &mut Cx,
        (link, peer): (PeerId, PeerId),
        mut body: &[u8],
        chain: &ChainId,
        is_excused: impl Fn(&Header) -> bool,
    ) -> Option<Vec<(Holding, Header)>> {
        let list = self.0.get_mut(&peer).filter(|it| it.from < END)?;
        let signature = Signature(take(&mut body)?);
        list.key
            .signed(&statement(chain, (list.salt, list.from), body), &signature)
            .then_some(())?;
        let (next, [is_partial]) = (take_id(&mut body)?, take(&mut body)?);
        let listed = Vec::from_iter(read_headers(body).take(MAX_HEADERS));
        if let Some([began, went_on]) = &mut list.times
            && listed.iter().any(|(_, it)| (list.from..next).contains(&it.id()) && is_excused(it))
        {
            *began += cx.now - *went_on;
        }
        list.is_partial |= is_partial != 0;
        list.from = if next > list.from { next } else { END };
        (list.salt, list.link, list.due_at) = (cx.rng.random(), Some(link), cx.now);
        list.times = list.times.filter(|_| list.from < END).map(|[began, _]| [began, cx.now]);
        if list.from == END && std::mem::take(&mut list.is_partial) {
            (list.from, list.due_at) = (list.first, cx.now + PARTIAL_GAP);
        }
        Some(listed)
    }
}
