//! Blocks that an attacker sends out by itself, past its swarm: an equivocator's further roots or
//! blobs, seeds that are dripped for past slots, and an honest block that is passed to chosen validators only.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use swell_protocol::wire::{Hop, Message, Packet};
use swell_protocol::{Header, IndexSet, PeerId, RETAINED_SLOTS, Slot, Time};

use super::crooked::{encoded, encoding};
use super::role::{FIRST_OWN_ALIAS, Role};
use super::stock::{Signed, Stock};
use super::tap::Tap;
use crate::plan::{Behaviour, Block};

/// Honest nodes keep two roots for a slot, so a dripper signs two.
const DRIPPED_ROOTS: u32 = 2;
/// A dripper repeats a group's proof this often, in case its victim has put the block away.
const CHUNKS_PER_PROOF: usize = 8;
/// Each use of own aliases has a range of this size, so that they do not meet.
pub(super) const ALIAS_RANGE: u16 = 0x2000;

#[derive(Default)]
pub(super) struct Supply {
    equivocations: Vec<Equivocation>,
    drips: BTreeMap<(Slot, u32), Drip>,
    gift: Option<Gift>,
}

/// The further roots of one slot, or a further blob. The swarm inside publishes the first root; these are announced to
/// every peer, seeded group by group into the lanes, and served to whoever asks.
struct Equivocation {
    rivals: Vec<Stock>,
    /// They are a secret until then.
    hidden_until: Option<Time>,
    /// The next group to seed, counted across all rivals.
    seeded: usize,
}

struct Drip {
    stock: Stock,
    /// How many chunks each victim has had on its present link.
    sent: BTreeMap<PeerId, usize>,
}

/// The latest honest block. Its bytes come from the plan, which stands in for the attackers pooling
/// their seeds, so the strategy must leave time for that.
struct Gift {
    stock: Stock,
    seen_at: Time,
    given: BTreeSet<PeerId>,
}

impl Supply {
    pub fn is_equivocating(&self) -> bool {
        !self.equivocations.is_empty()
    }

    /// Signs the further roots of a block that the swarm is about to publish.
    pub fn equivocate(&mut self, now: Time, block: &Block, role: &Role) {
        let count = block.variants() as usize - 1;
        let rival = |place: usize| {
            let alias = FIRST_OWN_ALIAS | (block.slot as usize * count + place) as u16;
            Stock::sign(block.slot, encoding(block, place as u32 + 1), alias, role)
        };
        let delay_s = role.in_force().find_map(|behaviour| match behaviour {
            Behaviour::DelayRivalsS(seconds) => Some(seconds),
            _ => None,
        });
        let rivals = (0..count).map(rival).collect();
        self.spread(rivals, now + Duration::from_secs_f64(delay_s.unwrap_or(0.0)));
    }

    /// Has these announced, seeded and served from this time on. They are all of one length.
    pub fn spread(&mut self, rivals: Vec<Stock>, from: Time) {
        self.equivocations.push(Equivocation { rivals, hidden_until: Some(from), seeded: 0 });
    }

    /// Announces the latest rivals at once, and only to every second peer.
    pub fn reveal_to_half(&mut self, taps: &mut BTreeMap<PeerId, Tap>) {
        let Some(roots) = self.equivocations.last_mut() else { return };
        roots.hidden_until = None;
        taps.iter_mut().step_by(2).for_each(|(&peer, tap)| roots.announce(peer, tap));
    }

    /// Announces the rivals whose time has come.
    pub fn reveal(&mut self, now: Time, taps: &mut BTreeMap<PeerId, Tap>) {
        for roots in &mut self.equivocations {
            if roots.hidden_until.take_if(|until| now >= *until).is_some() {
                taps.iter_mut().for_each(|(&peer, tap)| roots.announce(peer, tap));
            }
        }
    }

    pub fn learn(&mut self, now: Time, header: Header, role: &Role) {
        let gives = role.in_force().any(|behaviour| matches!(behaviour, Behaviour::Give { .. }));
        let block = role.blocks.iter().find(|block| block.slot == header.slot && !block.superseded);
        if let Some(block) = block.filter(|block| gives && block.conduct.is_honest()) {
            let alias = FIRST_OWN_ALIAS + ALIAS_RANGE + header.slot as u16 % ALIAS_RANGE;
            let stock = Stock {
                header: Signed::Block(header),
                encoded: Arc::new(encoding(block, 0)),
                alias,
            };
            self.gift = Some(Gift { stock, seen_at: now, given: BTreeSet::new() });
        }
    }

    pub fn greet(&mut self, peer: PeerId, tap: &mut Tap) {
        self.drips.values_mut().for_each(|drip| _ = drip.sent.remove(&peer));
        self.gift.iter_mut().for_each(|gift| _ = gift.given.remove(&peer));
        self.revealed().for_each(|roots| roots.announce(peer, tap));
    }

    /// Serves a request for a rival root, or for a gift that this peer has been given.
    pub fn answer(&self, peer: PeerId, request: &Message, tap: &mut Tap) {
        let gift = self.gift.iter().filter(|gift| gift.given.contains(&peer)).map(|g| &g.stock);
        let rivals = self.revealed().flat_map(|roots| &roots.rivals);
        rivals.chain(gift).for_each(|stock| stock.answer(request, tap));
    }

    /// A peer keeps one alias for each block. So when the swarm announces one of these blocks too, it
    /// is made to use the attacker's alias, or the attacker's later pieces would be ignored.
    pub fn keep_aliases(&self, peer: PeerId, packet: &mut Packet) {
        for (_, message) in &mut packet.messages {
            let Some((alias, header)) = Signed::announced_in(message) else { continue };
            let gift = self.gift.iter().filter(|gift| gift.given.contains(&peer)).map(|g| &g.stock);
            let drips = self.drips.values().map(|drip| &drip.stock);
            let mut all = self.revealed().flat_map(|roots| &roots.rivals).chain(gift).chain(drips);
            *alias = all.find(|stock| stock.header == header).map_or(*alias, |stock| stock.alias);
        }
    }

    /// Seeds the next groups of the rivals, for as long as the links are taking them.
    pub fn seed(&mut self, role: &Role, taps: &mut BTreeMap<PeerId, Tap>) {
        let revealed = self.equivocations.iter_mut().filter(|roots| roots.hidden_until.is_none());
        revealed.for_each(|roots| roots.seed(role, taps));
    }

    /// Adds one round's pieces for one peer.
    pub fn act(&mut self, now: Time, peer: PeerId, role: &Role, tap: &mut Tap) {
        for behaviour in role.due(peer) {
            match (behaviour, &mut self.gift) {
                (Behaviour::DripSeeds { slots, size_mb, .. }, _) => {
                    self.sign_past_slots(slots, size_mb, role);
                    self.drips.values_mut().for_each(|drip| drip.send_one(peer, role, tap));
                }
                (Behaviour::Give { after_s }, Some(gift))
                    if (now - gift.seen_at).as_secs_f64() >= after_s
                        && !gift.given.contains(&peer) =>
                {
                    gift.given.insert(peer);
                    gift.send_share(role, tap);
                }
                _ => {}
            }
        }
    }

    fn revealed(&self) -> impl Iterator<Item = &Equivocation> {
        self.equivocations.iter().filter(|roots| roots.hidden_until.is_none())
    }

    fn sign_past_slots(&mut self, count: usize, size_mb: f64, role: &Role) {
        let past = (role.slot().saturating_sub(RETAINED_SLOTS)..role.slot()).rev();
        let own = past.filter(|&slot| role.proposes(role.me, slot));
        let own: Vec<_> = own.take(count).collect();
        self.drips.retain(|(slot, _), _| own.contains(slot));
        for slot in own {
            for variant in 0..DRIPPED_ROOTS {
                self.drips.entry((slot, variant)).or_insert_with(|| {
                    let number = (slot * u64::from(DRIPPED_ROOTS) + u64::from(variant)) as u16;
                    let alias = FIRST_OWN_ALIAS + 2 * ALIAS_RANGE + number % ALIAS_RANGE;
                    let mut bytes = vec![0; (size_mb * 1e6) as usize];
                    ChaCha8Rng::seed_from_u64(number.into()).fill_bytes(&mut bytes);
                    Drip {
                        stock: Stock::sign(slot, encoded(bytes), alias, role),
                        sent: BTreeMap::new(),
                    }
                });
            }
        }
    }
}

impl Equivocation {
    /// Each peer hears of the roots in an order of its own, so that peers keep different ones.
    fn announce(&self, peer: PeerId, tap: &mut Tap) {
        let count = self.rivals.len();
        for place in (0..count).map(|turn| (turn + peer.index()) % count) {
            tap.say(vec![self.rivals[place].announcement()]);
        }
    }

    fn seed(&mut self, role: &Role, taps: &mut BTreeMap<PeerId, Tap>) {
        while let Some(place) = self.seeded.checked_rem(self.rivals.len()) {
            let (group, stock) = ((self.seeded / self.rivals.len()) as u32, &self.rivals[place]);
            let lanes = role.chain.epoch(stock.header.id().slot).lanes();
            if group >= stock.layout().groups() {
                return;
            }
            let members = lanes.members(lanes.lane_of_group(group)).iter();
            let linked: Vec<_> = members.filter(|peer| taps.contains_key(peer)).collect();
            if let Some(tap) = linked.get(place % linked.len().max(1)).and_then(|p| taps.get_mut(p))
            {
                if !tap.is_drained() && self.seeded.is_multiple_of(lanes.count()) {
                    return;
                }
                if let Signed::Blob(_) = stock.header {
                    tap.say(vec![stock.announcement()]);
                }
                stock.give(Hop::Seed, [group], stock.layout().chunks_of(group), tap);
            }
            self.seeded += 1;
        }
    }
}

impl Drip {
    /// Seeds one chunk of another lane, which the victim should keep for that lane. Even all victims
    /// together never have enough to rebuild the block.
    fn send_one(&mut self, peer: PeerId, role: &Role, tap: &mut Tap) {
        let (stock, sent) = (&self.stock, self.sent.entry(peer).or_default());
        let (layout, lanes) = (stock.layout(), role.chain.epoch(stock.header.id().slot).lanes());
        let own = lanes.custody(lanes.lane_of(peer).unwrap_or(0), layout);
        let foreign = IndexSet::from(0..layout.k() - 1).difference(&own);
        let Some(index) = foreign.iter().nth(*sent) else { return };
        if *sent == 0 {
            tap.say(vec![stock.announcement()]);
        }
        // An empty request brings an old block into the victim's memory.
        let (proofs, chunks) = Default::default();
        tap.say(vec![Message::Want { block: stock.header.id(), proofs, chunks }]);
        let group = layout.group_of(index);
        let needs_proof =
            sent.is_multiple_of(CHUNKS_PER_PROOF) || index == layout.chunks_of(group).start;
        stock.give(Hop::Seed, needs_proof.then_some(group), [index], tap);
        *sent += 1;
    }
}

impl Gift {
    /// Between them, the team sends the first k chunks.
    fn send_share(&self, role: &Role, tap: &mut Tap) {
        let layout = self.stock.layout();
        let rank = role.team.binary_search(&role.me).unwrap_or(0) as u32;
        tap.say(vec![self.stock.announcement()]);
        for group in (rank..=layout.group_of(layout.k() - 1)).step_by(role.team.len()) {
            self.stock.give(Hop::Relay, [group], layout.chunks_of(group), tap);
        }
    }
}
