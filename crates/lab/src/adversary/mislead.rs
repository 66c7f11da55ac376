//! What a proposer that [misleads](Misleading) does with its blobs.
//!
//! Its node makes them honestly. They are then forged, or kept from its swarm and handed to a chosen
//! few as if relayed, so that those pass nothing on.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, RngCore};
use swell_codec::{Encoded, Root};
use swell_protocol::live::Input;
use swell_protocol::wire::{Hop, Message, Packet};
use swell_protocol::{Content, Header, PeerId, Recipe, Slice, Slot, Time};

use super::crooked::{encoded, encoding, spoiled};
use super::role::{FIRST_OWN_ALIAS, Role};
use super::stock::{Signed, Stock};
use super::supply::{ALIAS_RANGE, Supply};
use super::tap::Tap;
use crate::plan::{Block, Conduct, Forgery, Misleading, SliceLie};

/// The blobs of a flood follow each other by this, which is faster than honest nodes take them.
const FLOOD_GAP: Duration = Duration::from_millis(20);
/// A recipe has a column of literals for each of these.
const SPAN_BYTES: usize = 1 << 20;
/// Each four bytes of a bomb expand to 128 KiB, so this much gives a gigabyte.
const MAX_BOMB_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Misleader {
    signed: u16,
    flooded: BTreeSet<Slot>,
    /// For each slot, the honest peers that it had when it first needed any.
    favoured: BTreeMap<Slot, Vec<PeerId>>,
    /// Its swarm's aliases for the blocks whose pieces it withholds.
    withheld: BTreeSet<u16>,
    /// The roots of the blobs of the slices that it withholds.
    withheld_slices: BTreeSet<Root>,
    /// The aliases under which it has given some of those to a few. A peer keeps one for each block.
    given: BTreeMap<Slot, u16>,
}

/// The rest of the liar.
pub(super) struct Means<'a, R> {
    pub now: Time,
    pub role: &'a Role,
    pub supply: &'a mut Supply,
    pub taps: &'a mut BTreeMap<PeerId, Tap>,
    pub rng: &'a mut R,
}

impl Misleader {
    /// Takes what the driver gives for a crooked block, and says whether the swarm is still to get it.
    pub fn intercept(
        &mut self,
        block: &Block,
        input: &mut Input,
        mut means: Means<impl Rng>,
    ) -> bool {
        let how = block.conduct.misleading().unwrap_or_default();
        if self.flooded.insert(block.slot) {
            self.flood(block.slot, how, &mut means);
        }
        match input {
            Input::Ahead { blob, .. } => {
                let Some(count) = how.items_to else { return true };
                let stock = self.sign(block.slot, blob.clone(), Content::Items, means.role);
                self.favour(count, &stock, 0..stock.layout().k(), &mut means);
                false
            }
            Input::Slice(_, place, blob) => {
                let middle = block.size_bytes as u64 / 2;
                if let Some(lie) = how.slice.filter(|_| place.range().contains(&middle)) {
                    self.falsify_slice(lie, (block.slot, *place), blob, &mut means);
                }
                true
            }
            Input::Hint { root, recipe, .. } if !how.never_publishes => {
                let stock = Stock::sign(block.slot, encoding(block, 0), self.alias(), means.role);
                let Signed::Block(header) = stock.header else { unreachable!("it is a block") };
                *root = header.id().root;
                let (k, parity) = (stock.layout().k(), recipe.as_ref().map_or(0, |it| it.parity));
                *recipe =
                    recipe.take().and_then(|recipe| self.pass(header, recipe, how, &mut means));
                // Those that it favours must be able to mend their drafts.
                let few = how.items_to.into_iter().chain(how.recipe_to).min();
                if let Some(count) = few.filter(|_| how.withholds) {
                    self.given.insert(block.slot, stock.alias);
                    self.favour(count, &stock, k..k + parity, &mut means);
                }
                true
            }
            _ => !how.never_publishes,
        }
    }

    fn falsify_slice(
        &mut self,
        lie: SliceLie,
        (slot, place): (Slot, Slice),
        blob: &mut Arc<Encoded>,
        means: &mut Means<impl Rng>,
    ) {
        let other = junk(place.bytes as usize, means.rng);
        match lie {
            SliceLie::Equivocate => {
                let rival = self.sign(slot, other, Content::Slice(place), means.role);
                means.supply.spread(vec![rival], means.now);
                means.supply.reveal_to_half(means.taps);
            }
            SliceLie::False => *blob = other,
            SliceLie::Spoil => *blob = Arc::new(spoiled(blob)),
            SliceLie::Withhold => _ = self.withheld_slices.insert(blob.commitment().root()),
        }
    }

    /// Cuts the pieces of the blocks and slices that it withholds out of its swarm's packet.
    pub fn edit(&mut self, packet: &mut Packet, role: &Role) {
        for (_, message) in &mut packet.messages {
            if let Message::Announce(alias, header) = message
                && let Some(Conduct::Misleads(how)) = role.crooked(header.slot).map(|b| b.conduct)
                && how.withholds
            {
                self.withheld.insert(*alias);
                *alias = *self.given.get(&header.slot).unwrap_or(alias);
            } else if let Message::AnnounceBlob(alias, header) = message
                && self.withheld_slices.contains(&header.commitment().root())
            {
                self.withheld.insert(*alias);
            }
        }
        packet.piece.take_if(|piece| self.withheld.contains(&piece.alias));
    }

    /// Forges a recipe and hands it out. Gives what is left for the swarm to send.
    fn pass(
        &mut self,
        block: Header,
        mut recipe: Recipe,
        how: Misleading,
        means: &mut Means<impl Rng>,
    ) -> Option<Recipe> {
        let content = Content::Recipe { block, parity: recipe.parity };
        let bytes = recipe.blob.block().len();
        match how.recipe {
            // These are true of the bytes that its node was given, which are not the block's.
            Forgery::True | Forgery::False | Forgery::Colliding => {}
            Forgery::Garbled => recipe.blob = junk(bytes, means.rng),
            Forgery::Huge => {
                let block_bytes = block.commitment.layout().block_bytes() as usize;
                recipe.blob = Arc::new(encoded(huge_recipe(block_bytes)));
            }
            Forgery::Two => {
                let rival = self.sign(block.slot, junk(bytes, means.rng), content, means.role);
                means.supply.spread(vec![rival], means.now);
                // Otherwise the swarm's own would be first everywhere.
                means.supply.reveal_to_half(means.taps);
            }
        }
        let Some(count) = how.recipe_to else { return Some(recipe) };
        let stock = self.sign(block.slot, recipe.blob, content, means.role);
        self.favour(count, &stock, 0..stock.layout().k(), means);
        None
    }

    /// Seeds blobs of junk, of bombs, and of zeros that fill a cache, in turn.
    fn flood(&mut self, slot: Slot, how: Misleading, means: &mut Means<impl Rng>) {
        let bytes = (how.flood_mb * 1e6) as usize;
        for nth in 0..how.flood {
            let blob = match nth % 4 {
                1 => Arc::new(encoded(batch_of_zeros(nth as usize, bomb(MAX_BOMB_BYTES)))),
                3 => Arc::new(encoded(batch_of_zeros(nth as usize, Vec::new()))),
                _ => junk(bytes, means.rng),
            };
            let stock = self.sign(slot, blob, Content::Items, means.role);
            means.supply.spread(vec![stock], means.now + FLOOD_GAP * nth);
        }
    }

    fn sign(&mut self, slot: Slot, blob: Arc<Encoded>, content: Content, role: &Role) -> Stock {
        Stock::sign_blob(slot, blob, content, self.alias(), role)
    }

    fn alias(&mut self) -> u16 {
        // The very last aliases have other uses.
        self.signed = (self.signed + 1) % (ALIAS_RANGE / 2);
        FIRST_OWN_ALIAS + 3 * ALIAS_RANGE + self.signed
    }

    /// Gives these chunks, and the rest of their groups, to each of so many honest peers.
    fn favour(
        &mut self,
        count: usize,
        stock: &Stock,
        chunks: Range<u32>,
        means: &mut Means<impl Rng>,
    ) {
        let honest = || means.taps.keys().copied().filter(|&p| means.role.is_honest(p)).collect();
        let favoured = self.favoured.entry(stock.header.id().slot).or_insert_with(honest);
        let layout = stock.layout();
        for peer in favoured.iter().take(count) {
            let Some(tap) = means.taps.get_mut(peer) else { continue };
            tap.say(vec![stock.announcement()]);
            for group in BTreeSet::from_iter(chunks.clone().map(|index| layout.group_of(index))) {
                stock.give(Hop::Relay, [group], layout.chunks_of(group), tap);
            }
        }
    }
}

fn junk(bytes: usize, rng: &mut impl RngCore) -> Arc<Encoded> {
    let mut junk = vec![0; bytes];
    rng.fill_bytes(&mut junk);
    Arc::new(encoded(junk))
}

/// A zstd frame of so many runs of 128 KiB of zeros, which does not say how long it is.
fn runs_of_zeros(runs: usize) -> Vec<u8> {
    let mut frame = vec![0x28, 0xb5, 0x2f, 0xfd, 0, 0x38];
    for run in 1..=runs {
        let head: u32 = (128 << 10) << 3 | 1 << 1 | u32::from(run == runs);
        frame.extend(head.to_le_bytes());
    }
    frame
}

/// A frame of about this length, that expands as much as any can.
fn bomb(bytes: usize) -> Vec<u8> {
    runs_of_zeros(bytes.min(MAX_BOMB_BYTES) / 4)
}

/// The rest of these write what `docs/recipes.md` specifies.
fn put_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn put_column(out: &mut Vec<u8>, length: usize, stored: &[u8]) {
    put_number(out, length);
    put_number(out, stored.len());
    out.extend(stored);
}

/// A well-formed recipe with no items, whose literals are all bombs.
fn huge_recipe(block_bytes: usize) -> Vec<u8> {
    // The salt and the framing; and after the longest literal no batches, no steps and five empty columns.
    let mut recipe = vec![0; 17];
    put_number(&mut recipe, block_bytes);
    recipe.extend([0; 12]);
    for start in (0..block_bytes).step_by(SPAN_BYTES) {
        let length = SPAN_BYTES.min(block_bytes - start);
        put_column(&mut recipe, length, &bomb(length / 8));
    }
    recipe
}

/// A batch of items of 1 MiB, in a number that depends on `nth`. They are `stored`, or else zeros.
fn batch_of_zeros(nth: usize, stored: Vec<u8>) -> Vec<u8> {
    let (count, mut batch, mut high) = (1 + nth / 4 % 16, Vec::new(), Vec::new());
    put_number(&mut batch, count);
    put_column(&mut batch, count, &vec![0; count]);
    (0..count).for_each(|_| put_number(&mut high, SPAN_BYTES >> 8));
    put_column(&mut batch, high.len(), &high);
    let stored = if stored.is_empty() { runs_of_zeros(8 * count) } else { stored };
    put_column(&mut batch, count * SPAN_BYTES, &stored);
    batch
}

#[cfg(test)]
mod tests {
    use swell_codec::Layout;
    use swell_recipe::{Batch, Cache, Limits};

    use super::*;

    #[test]
    fn bombs_are_well_formed_and_expand_as_far_as_they_are_let() {
        assert_eq!(zstd::decode_all(&bomb(400)[..]).unwrap(), vec![0; 100 << 17]);
        let zeros = Batch::unpack(&batch_of_zeros(7, Vec::new()), 3 << 20).unwrap();
        assert_eq!(zeros.items().map(<[u8]>::len).collect::<Vec<_>>(), [1 << 20; 2]);
        assert!(Batch::unpack(&batch_of_zeros(7, bomb(400)), 3 << 20).is_err());

        let layout = Layout::of(2_500_000).unwrap();
        let recipe = swell_recipe::Recipe::parse(huge_recipe(2_500_000).into(), layout).unwrap();
        let cache = Cache::new(Limits::new(1 << 20, 1 << 20), [0; 32]);
        assert!(cache.look_up(0, &recipe).draft().is_err());
    }
}
