//! Finding a slot's second header.
//!
//! Sync asks only for the heights that have none. So with it goes a list of the slots that have just
//! one, each with one byte of its root, and the peer sends any header of those that has another.
//! The byte is a different one each time. Nobody can make two roots that share most of theirs.

use super::sync::SPAN;
use super::{Catalog, first_in};
use crate::cx::Cx;
use crate::membership::Membership;
use crate::wire::Message;
use crate::{PeerId, Slot};

/// The tag of the list's optional message.
pub(crate) const RIVALS: u8 = 141;
/// A list has so many slots at most. Where rounds make more, it begins at another each time.
const MAX_SLOTS: usize = SPAN as usize;
/// It is made from so many records at most.
const MAX_LOOKED: usize = 4 * MAX_SLOTS;
/// An answer has so many headers at most. The rest come with later ones.
const MAX_HEADERS: usize = 3 * Message::MAX_BATCH;
/// In place of a step, this comes before a whole slot number.
const LEAP: u8 = 0;

#[derive(Default)]
pub(super) struct Rivals {
    /// Which byte of each root the last list had.
    byte: u8,
    /// Where the last list that was cut short would have gone on.
    next: Slot,
}

impl Catalog {
    /// The list for the heights of a Sync from `first` on, unless it would be empty.
    pub fn ask_for_rivals(&mut self, first: Slot, members: &Membership) -> Option<Message> {
        let slots = members.calendar().until(first, SPAN - 1);
        let Rivals { byte, next } = &mut self.rivals;
        let from = if slots.contains(next) { std::mem::take(next) } else { first };
        *byte = (*byte + 1) % 32;
        let records = self.records.range(first_in(from.max(first))..);
        let records = records.take_while(|(id, _)| slots.contains(&id.slot)).take(MAX_LOOKED);
        let ids = Vec::from_iter(records.filter(|(_, it)| it.is_scheduled).map(|(&id, _)| id));
        let lone = ids.chunk_by(|a, b| a.slot == b.slot).filter(|rivals| rivals.len() == 1);
        let mut lone = lone.map(|rivals| rivals[0]);
        let (mut bytes, mut last) = (vec![*byte], None);
        for id in lone.by_ref().take(MAX_SLOTS) {
            match last.replace(id.slot).and_then(|last| u8::try_from(id.slot - last).ok()) {
                Some(step) => bytes.push(step),
                None => bytes.extend([LEAP].into_iter().chain(id.slot.to_be_bytes())),
            }
            bytes.push(id.root.as_bytes()[usize::from(*byte)]);
        }
        *next = lone.next().map_or(*next, |id| id.slot);
        last.map(|_| Message::Optional(RIVALS, bytes.into()))
    }

    /// Answers a peer's list.
    pub fn on_rivals(&self, cx: &mut Cx, peer: PeerId, bytes: &[u8]) {
        let Some((&byte, bytes)) = bytes.split_first() else { return };
        let rivals = entries(bytes).take(MAX_SLOTS).flat_map(|(slot, theirs)| {
            let records = self.in_slots(slot..=slot).take(Message::MAX_BATCH);
            let headers = records.filter(|it| it.is_for_all()).map(|it| it.header);
            headers.filter(move |it| it.id().root.as_bytes()[usize::from(byte % 32)] != theirs)
        });
        for batch in Vec::from_iter(rivals.take(MAX_HEADERS)).chunks(Message::MAX_BATCH) {
            cx.send(peer, Message::Headers(batch.to_vec()));
        }
    }
}

/// The slots of a list and the bytes of their roots, as far as it makes sense.
fn entries(mut bytes: &[u8]) -> impl Iterator<Item = (Slot, u8)> {
    let mut slot: Slot = 0;
    std::iter::from_fn(move || {
        slot = match *bytes.split_off_first()? {
            LEAP => Slot::from_be_bytes(bytes.split_off(..8)?.try_into().ok()?),
            step => slot.checked_add(step.into())?,
        };
        Some((slot, *bytes.split_off_first()?))
    })
}
