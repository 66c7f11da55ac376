//! The messages that build the followers' relay trees, and move blocks down them.
//!
//! A block's groups are divided into 16 *stripes*. A follower has a standing subscription to each stripe at some
//! *source*: a validator, or a *relay*, which is a follower that passes one stripe on. The follower is that source's *child*.

use std::net::SocketAddr;
use std::ops::{BitAnd, BitOr, BitOrAssign, Sub};

use bytes::Bytes;
use swell_codec::Layout;

use super::{Field, List, Malformed, Message, Sink, wire_enum, wire_struct};
use crate::{IndexSet, PublicKey};

/// The most nodes on a path, its validator included. Ten thousand followers need five.
pub const MAX_PATH: usize = 8;
/// The most referrals in one message. So many with IPv4 addresses fit in a packet.
pub const MAX_REFERRALS: usize = 24;
/// The first parts of any so many stripes rebuild a block. The other two are a margin of a seventh.
const ENOUGH: u32 = 14;

/// A block of up to this length is *small*. Its stripes would take 80 packets, and its own bytes take 12 at most.
pub const MAX_SMALL_BYTES: u64 = 16_384;

/// A set of stripes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stripes(pub u16);

impl Stripes {
    /// How many stripes a block has.
    pub const COUNT: u8 = 16;
    /// The empty set.
    pub const NONE: Self = Self(0);
    /// Every stripe.
    pub const ALL: Self = Self(u16::MAX);

    /// The set of one stripe, whose number is taken modulo [`COUNT`](Self::COUNT).
    pub fn only(stripe: u8) -> Self {
        Self(1 << (stripe % Self::COUNT))
    }

    /// The stripe of a group. Each 16 groups are turned by one, so that no stripe follows one lane of the validators.
    pub fn of_group(group: u32) -> u8 {
        let count = u32::from(Self::COUNT);
        ((group + group / count) % count) as u8
    }

    /// How many chunks the first parts of these stripes have. They differ by one at most.
    pub fn first_parts(self, layout: Layout) -> u32 {
        let (k, count) = (layout.k(), u32::from(Self::COUNT));
        let all = k + (count - ENOUGH) * k.div_ceil(ENOUGH);
        self.iter().map(|stripe| (all + u32::from(stripe)) / count).sum()
    }

    /// True if this stripe is in the set.
    pub fn has(self, stripe: u8) -> bool {
        !(self & Self::only(stripe)).is_empty()
    }

    /// How many stripes the set has.
    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    /// True if it has none.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Its stripes, lowest first.
    pub fn iter(self) -> impl Iterator<Item = u8> + Clone {
        (0..Self::COUNT).filter(move |&stripe| self.has(stripe))
    }

    /// Hand `index` of `count`, if the set is dealt like cards.
    pub fn deal(self, index: usize, count: usize) -> Self {
        self.iter().skip(index).step_by(count.max(1)).collect()
    }

    /// Every chunk of these stripes.
    pub fn chunks(self, layout: Layout) -> IndexSet {
        let mut chunks = IndexSet::EMPTY;
        for group in (0..layout.groups()).filter(|&group| self.has(Self::of_group(group))) {
            chunks.insert_run(layout.chunks_of(group));
        }
        chunks
    }
}

impl FromIterator<u8> for Stripes {
    fn from_iter<I: IntoIterator<Item = u8>>(stripes: I) -> Self {
        stripes.into_iter().map(Self::only).fold(Self::NONE, BitOr::bitor)
    }
}

impl BitOr for Stripes {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitOrAssign for Stripes {
    fn bitor_assign(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl BitAnd for Stripes {
    type Output = Self;
    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for Stripes {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl Field for Stripes {
    fn write(&self, sink: &mut impl Sink) {
        sink.put(&self.0);
    }

    fn read(input: &mut Bytes) -> Result<Self, Malformed> {
        u16::read(input).map(Self)
    }
}

wire_struct! {
    /// What a source pushes of a block.
    #[derive(Copy, Default)]
    pub struct Share {
        /// The stripes of which it sends the [first part](Stripes::first_parts): the chunks that it holds first.
        pub part: Stripes,
        /// The stripes of which it sends every chunk.
        pub whole: Stripes,
    }
}

impl Share {
    /// The first part of these stripes.
    pub fn part_of(part: Stripes) -> Self {
        Self { part, whole: Stripes::NONE }
    }

    /// The stripes of which it has any chunks.
    pub fn stripes(self) -> Stripes {
        self.part | self.whole
    }

    /// The seats that it takes at a source: one for a first part, and two for a whole stripe.
    pub fn seats(self) -> u32 {
        self.stripes().len() + self.whole.len()
    }

    /// What it has of these stripes.
    pub fn within(self, stripes: Stripes) -> Self {
        Self { part: self.part & stripes, whole: self.whole & stripes }
    }
}

impl BitOr for Share {
    type Output = Self;
    fn bitor(self, other: Self) -> Self {
        Self { part: self.part | other.part, whole: self.whole | other.whole }
    }
}

/// A node's short name in paths and covers. Two nodes that share one only lose some choice of sources.
pub type Mark = [u8; 4];

/// The mark of a key.
pub fn mark_of(key: &PublicKey) -> Mark {
    *key.0.first_chunk().expect("a key has 32 bytes")
}

wire_struct! {
    /// What a source pushes beyond its usual share when one validator proposes. A proposer pushes nothing of its own
    /// block, so its children have others cover its stripes.
    pub struct Cover {
        /// That validator.
        pub proposer: Mark,
        /// What is added.
        pub share: Share,
    }
}

wire_enum! {
    /// What a follower does for others.
    #[derive(Copy, Default)]
    pub enum Role {
        /// Strangers cannot dial it, or it serves none.
        #[default]
        0 => Leaf,
        /// It has been dialled, and asks which stripe to relay.
        1 => Reachable,
        /// It relays this stripe, and may be named in referrals.
        2 => Relay { stripe: u8 },
    }
}

wire_enum! {
    /// What a source pushes of a [small](MAX_SMALL_BYTES) block.
    #[derive(Copy, Default)]
    pub enum Small {
        /// Its share, as of any other block.
        #[default]
        0 => Striped,
        /// The block's own bytes, once it has checked them.
        1 => Whole,
        /// Nothing, since other sources push it whole.
        2 => Announced,
    }
}

wire_struct! {
    /// All that a child wants of one source. It stands until the next.
    #[derive(Default)]
    pub struct Subscription {
        /// Counts up on each link.
        pub number: u32,
        /// What it wants seats for. Only what is granted is pushed.
        pub seated: Share,
        /// New seats are refused if more than so many would then be served before or beside them.
        pub limit: u8,
        /// What it has found no seat for anywhere. That is always pushed, and is not counted as seats.
        pub unseated: Share,
        /// One for each validator among its other sources.
        pub covers: List<Cover, { Stripes::COUNT as usize }>,
        /// Whether to announce even the blocks of which nothing is pushed.
        pub wants_headers: bool,
        /// What the child does for others.
        pub role: Role,
        /// What is pushed of small blocks.
        pub small: Small,
    }
}

impl Subscription {
    /// What is pushed of this proposer's block, if the `granted` stripes have their seats.
    pub fn share(&self, granted: Stripes, proposer: &PublicKey) -> Share {
        let covers = self.covers.0.iter().filter(|cover| cover.proposer == mark_of(proposer));
        covers.fold(self.seated.within(granted) | self.unseated, |sum, cover| sum | cover.share)
    }
}

wire_struct! {
    /// How a source gets the stripes that it offers. Nothing proves it.
    #[derive(Default)]
    pub struct Path {
        /// The validator, then each relay, and last the source itself. It is empty if the source has lost its own.
        pub marks: List<Mark, MAX_PATH>,
        /// How long a first chunk takes from a usual proposer to the source.
        pub delay_ms: u16,
        /// The longest that any node before the source needs to send a block to its children.
        pub queue_ms: u16,
    }
}

wire_struct! {
    /// What a source has for a child. It answers each subscription, and follows changes.
    #[derive(Default)]
    pub struct Offer {
        /// The number of the child's latest subscription.
        pub number: u32,
        /// The stripes for which the child has seats.
        pub granted: Stripes,
        /// The stripes for which the source gives seats.
        pub stripes: Stripes,
        /// How it gets those.
        pub path: Path,
        /// How many seats it has.
        pub seats: u8,
        /// How many of those are taken.
        pub taken: u8,
        /// How many are taken by relays, which are served first.
        pub taken_by_relays: u8,
        /// How long its uplink needs for one seat's part of a usual block, in microseconds.
        pub seat_us: u32,
        /// For a child that is [reachable](Role::Reachable): the stripe that the fewest of its fellows relay.
        pub scarce: Option<u8>,
    }
}

wire_struct! {
    /// A node that has a link to the sender now, and gives seats.
    pub struct Referral {
        /// The key that it must prove.
        pub key: PublicKey,
        /// Where it has proved that key to the sender. A validator has none, and is dialled by the roster.
        pub address: Option<SocketAddr>,
        /// The stripes for which it gives seats.
        pub stripes: Stripes,
        /// About how long after their publication it has sent those to its children.
        pub delay_ms: u16,
        /// Its round trip to the sender.
        pub rtt_ms: u16,
    }
}

wire_struct! {
    /// What a follower asks for of one block. It replaces all that the source still owes of it.
    pub struct Portion {
        /// How many chunks. A source sends `k` at most.
        pub count: u32,
        /// The stripes to take them from. A source that has the whole block makes up the count from others.
        pub stripes: Stripes,
        /// The chunks that the follower holds, with their proofs.
        pub held: IndexSet,
    }
}

impl Portion {
    /// Enough for a follower that has nothing.
    pub fn all() -> Box<Self> {
        Box::new(Self { count: u32::MAX, stripes: Stripes::ALL, held: IndexSet::EMPTY })
    }
}

wire_enum! {
    /// A message between a source and its child.
    pub enum Relay {
        /// From a child.
        0 => Subscribe { subscription: Subscription },
        /// From a source.
        1 => Offer { offer: Offer },
        /// From a source, just before it announces this alias: so many chunks of these stripes will come unasked.
        2 => Pushing { alias: u16, stripes: Stripes, count: u32 },
        /// From a child: name other sources, and first those of these stripes.
        3 => WantReferrals { stripes: Stripes },
        /// The answer to `WantReferrals`.
        4 => Referrals { referrals: List<Referral, MAX_REFERRALS> },
        /// From a child: have somebody else dial me. A dial from you could pass my NAT, which has seen my packets to you.
        5 => WantDialBack,
        /// From a source: dial this other child of mine once, at the address from which it has dialled me.
        6 => DialBack { key: PublicKey, address: SocketAddr },
    }
}

impl From<Relay> for Message {
    fn from(message: Relay) -> Self {
        Self::Relay(Box::new(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stripes_divide_a_block_and_any_fourteen_first_parts_rebuild_it() {
        for bytes in [0, 45_000, 100_000, 111_111, 250_000, 1_000_000, 16_000_000] {
            let layout = Layout::of(bytes).unwrap();
            let stripes = Stripes::ALL.iter().map(Stripes::only);
            assert_eq!(stripes.clone().map(|it| it.chunks(layout).len()).sum::<u32>(), layout.n());
            assert!(stripes.clone().all(|it| it.first_parts(layout) <= it.chunks(layout).len()));
            for (a, b) in stripes.clone().flat_map(|a| stripes.clone().map(move |b| (a, b))) {
                assert!((Stripes::ALL - a - b).first_parts(layout) >= layout.k(), "{bytes}");
            }
        }
    }

    #[test]
    fn a_deal_gives_each_stripe_to_one_hand() {
        let hands = [0, 1, 2].map(|index| Stripes(0b1111_0101).deal(index, 3));
        assert_eq!(hands, [0b0010_0001, 0b0100_0100, 0b1001_0000].map(Stripes));
    }
}
