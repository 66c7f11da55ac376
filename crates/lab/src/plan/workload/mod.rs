//! The items of a block: their bytes, their places, and who hears of each when.
//!
//! All of it follows from the block's seed, so every runner and the checker agree on it. Before the
//! publish there are *rounds*. In each, every client calls `known` with the public items that have
//! reached it, and the proposer's may call `ahead` with the private ones.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngCore};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, LogNormal};

use super::{Block, Content, Forgery, Items, Plan, stream};
use crate::history::Event;
use crate::scenario::read_items;

const LENGTH_BYTES: usize = 4;
/// Longer items are cut, as a chain's own limit would refuse them. It is Ethereum's.
const MAX_ITEM_BYTES: f64 = 131_072.0;
/// Bytes that compress are words like Ethereum's, some of which come from a few that are common.
const WORD_BYTES: usize = 32;
const COMMON_WORDS: usize = 64;
/// The share of a common word that zstd saves. A test holds it to that.
const COMMON_SAVING: f64 = 0.9;

/// One item.
#[derive(Clone, Debug)]
pub struct Item {
    /// Its bytes.
    pub bytes: Bytes,
    /// Where they begin in the block, unless it is unused.
    pub place: Option<usize>,
    /// Whether it reaches every client, and not only the proposer's.
    pub is_public: bool,
    /// The round that follows its arrival. It is past the last round if the publish comes first.
    pub round: usize,
}

/// One block's items.
#[derive(Clone, Debug)]
pub struct Workload {
    /// The block's bytes.
    pub bytes: Bytes,
    /// In the order of their arrival.
    pub items: Vec<Item>,
    block: Block,
    spec: Items,
    rounds: usize,
}

impl Block {
    /// When each round is. A block that needs neither call has none.
    pub fn rounds(&self) -> Vec<Duration> {
        let Some(spec) = self.items.as_ref().filter(|spec| spec.ahead || spec.public > 0.0) else {
            return Vec::new();
        };
        let (over, every) = (Duration::from_secs_f64(spec.over_s), super::millis(spec.every_ms));
        let leads = (1..).map_while(|round| over.checked_sub(every * round));
        leads.filter(|lead| !lead.is_zero()).map(|lead| self.at.saturating_sub(lead)).collect()
    }

    /// Whether its proposer sends items ahead.
    pub fn goes_ahead(&self) -> bool {
        self.items.as_ref().is_some_and(|spec| spec.ahead)
    }

    /// Whether its bytes are other than random.
    pub fn compresses(&self) -> bool {
        match &self.items {
            Some(spec) => spec.compress_to.is_some() || spec.file.is_some(),
            None => self.content != Content::Random,
        }
    }

    /// What the client of a proposer that misleads gives its node, which may not be what is signed.
    pub fn decoy(&self) -> Option<Bytes> {
        self.conduct.misleading().and_then(|_| self.workload(0)).map(|workload| workload.bytes)
    }

    /// Its items, if it is made of them.
    ///
    /// # Panics
    /// If they come from a file that [`Plan::check_files`] would refuse.
    pub fn workload(&self, variant: u32) -> Option<Workload> {
        let spec = self.items.as_ref()?;
        let mut rng = stream(self.seed, &format!("items {variant}"));
        let mut source = Source::new(spec, stream(rng.random(), "bytes"));
        let (bytes, places) = source.fill(self.size_bytes);
        let used = places.into_iter().map(|place| Item {
            place: Some(place.start),
            bytes: bytes.slice(place),
            is_public: rng.random_bool(spec.public),
            round: 0,
        });
        let mut items: Vec<_> = used.collect();
        let (unused, places) = source.fill((spec.unused * self.size_bytes as f64) as usize);
        let private = |bytes| Item { bytes, place: None, is_public: false, round: 0 };
        items.extend(places.into_iter().map(|place| private(unused.slice(place))));
        if spec.shuffled {
            items.shuffle(&mut rng);
        }

        let total: usize = items.iter().map(|item| item.bytes.len()).sum();
        let round_bytes = total as f64 * spec.every_ms / 1e3 / spec.over_s;
        let (rounds, mut arrived) = (self.rounds().len(), 0);
        for item in &mut items {
            item.round = (arrived as f64 / round_bytes) as usize;
            arrived += item.bytes.len();
        }
        Some(Workload { bytes, items, block: self.clone(), spec: spec.clone(), rounds })
    }
}

impl Workload {
    /// The bytes that the proposer signs. Only a recipe that is to be false makes them differ from
    /// those that its node is given.
    pub(super) fn signed_bytes(self) -> Vec<u8> {
        // Parity would mend a byte that is near a hole.
        let used = self.items.iter().filter(|item| item.place.is_some());
        let longest = used.max_by_key(|item| (item.is_public, item.bytes.len()));
        let changed = longest.and_then(|item| Some(item.place? + item.bytes.len() / 2));
        drop(self.items);
        let mut bytes = Vec::from(self.bytes);
        match (self.block.conduct.misleading().map(|how| how.recipe), changed) {
            (Some(Forgery::False), _) => bytes.reverse(),
            (Some(Forgery::Colliding), Some(place)) => bytes[place] ^= 1,
            _ => {}
        }
        bytes
    }

    /// The round in which a validator's client calls `known` with the nth item, if it ever does. Public
    /// items that arrive after the last round are put into it, since only `miss` says what is lacking.
    pub fn known_in(&self, plan: &Plan, validator: usize, nth: usize) -> Option<usize> {
        let item = &self.items[nth];
        let lot = mix(mix(self.block.seed ^ validator as u64) ^ nth as u64);
        let lacks = plan.has_empty_cache(validator, &self.block)
            || (validator != self.block.proposer && fraction(lot) < self.spec.miss);
        (item.is_public && !lacks).then(|| item.round.min(self.rounds - 1))
    }

    /// What a validator's client calls `known` with in a round.
    pub fn known(&self, plan: &Plan, validator: usize, round: usize) -> Vec<Bytes> {
        let end = if round + 1 == self.rounds { usize::MAX } else { round + 1 };
        let heard = |&nth: &usize| self.known_in(plan, validator, nth).is_some();
        self.of_rounds(round..end).filter(heard).map(|nth| self.items[nth].bytes.clone()).collect()
    }

    /// What the proposer's client calls `ahead` with in a round.
    pub fn ahead(&self, round: usize) -> Batch {
        let lead = self.block.at - self.block.rounds()[round];
        let sends = self.spec.ahead && lead >= super::millis(self.spec.cut_off_ms);
        let arrived = self.items[self.of_rounds(round..round + 1)].iter();
        let sent = arrived.filter(|item| sends && !item.is_public);
        let unused = sent.clone().filter(|item| item.place.is_none());
        Batch {
            unused_bytes: unused.map(|item| item.bytes.len() as u64).sum(),
            items: sent.map(|item| item.bytes.clone()).collect(),
        }
    }

    fn of_rounds(&self, rounds: Range<usize>) -> Range<usize> {
        let first_of = |round| self.items.partition_point(|item| item.round < round);
        first_of(rounds.start)..first_of(rounds.end)
    }
}

/// The items of one call of `ahead`.
#[derive(Clone, Debug)]
pub struct Batch {
    /// The items.
    pub items: Vec<Bytes>,
    /// The length of those that the block will not have.
    pub unused_bytes: u64,
}

impl Batch {
    /// The record of the call, which is for this block of the plan.
    pub fn event(&self, block: usize, outcome: anyhow::Result<()>) -> Event {
        Event::Ahead {
            block,
            item_bytes: self.items.iter().map(|item| item.len() as u64).sum(),
            unused_bytes: self.unused_bytes,
            error: outcome.err().map(|error| format!("{error:#}")),
        }
    }
}

impl Plan {
    /// Whether a validator has heard of none of a block's public items.
    pub fn has_empty_cache(&self, validator: usize, block: &Block) -> bool {
        // Links and regions are dealt in random order, so the first validators are a fair sample.
        let is_among = |spec: &Items| {
            let count = (spec.empty_caches * self.validator_count() as f64).round() as usize;
            spec.public > 0.0 && validator < count
        };
        validator != block.proposer && block.items.as_ref().is_some_and(is_among)
    }

    /// Fails if a file that blocks take their items from cannot be read.
    pub fn check_files(&self) -> anyhow::Result<()> {
        let files = self.blocks.iter().filter_map(|block| block.items.as_ref()?.file.as_ref());
        for path in files.collect::<std::collections::BTreeSet<_>>() {
            let reason =
                |error| anyhow::anyhow!("cannot read the items {}: {error}", path.display());
            read_items(path).map_err(reason)?;
        }
        Ok(())
    }
}

/// An endless supply of items.
enum Source {
    Drawn {
        rng: Box<ChaCha8Rng>,
        sizes: LogNormal<f64>,
        common: Vec<[u8; WORD_BYTES]>,
        share: f64,
    },
    /// `next` counts on through laps of the file.
    File {
        items: Vec<Bytes>,
        next: usize,
    },
}

impl Source {
    fn new(spec: &Items, mut rng: ChaCha8Rng) -> Self {
        if let Some(path) = &spec.file {
            let items = read_items(path).expect("the file has been checked");
            let lengths = items.iter().cycle().map(|item| LENGTH_BYTES + item.len());
            let starts = lengths.scan(0, |end, length| Some(std::mem::replace(end, *end + length)));
            let next = starts.take_while(|&start| start < spec.skip_bytes).count();
            return Self::File { items, next };
        }
        Self::Drawn {
            sizes: LogNormal::new(spec.median_bytes.ln(), spec.sigma).expect("it was validated"),
            common: (0..COMMON_WORDS).map(|_| rng.random()).collect(),
            share: spec.compress_to.map_or(0.0, |left| ((1.0 - left) / COMMON_SAVING).min(1.0)),
            rng: Box::new(rng),
        }
    }

    /// Exactly so many bytes of lengths and items, and where the items lie. The last is cut to fit.
    fn fill(&mut self, size_bytes: usize) -> (Bytes, Vec<Range<usize>>) {
        let (mut bytes, mut places, mut end) = (vec![0; size_bytes], Vec::new(), 0);
        while let start = end + LENGTH_BYTES
            && start < size_bytes
        {
            let length = self.write(&mut bytes[start..]);
            bytes[end..start].copy_from_slice(&(length as u32).to_be_bytes());
            end = start + length;
            places.push(start..end);
        }
        (bytes.into(), places)
    }

    /// Writes the next item at the start of `room`, and gives its length.
    fn write(&mut self, room: &mut [u8]) -> usize {
        match self {
            Self::Drawn { rng, sizes, common, share } => {
                let length = room.len().min(sizes.sample(rng).ceil().min(MAX_ITEM_BYTES) as usize);
                rng.fill_bytes(&mut room[..length]);
                for word in room[..length].chunks_mut(WORD_BYTES).filter(|_| *share > 0.0) {
                    if let Some(common) = common.choose(rng).filter(|_| rng.random_bool(*share)) {
                        word.copy_from_slice(&common[..word.len()]);
                    }
                }
                length
            }
            Self::File { items, next } => {
                // Each lap has other bytes that compress alike, so no cache has them from the last.
                let (lap, item) = ((*next / items.len()) as u8, &items[*next % items.len()]);
                room.iter_mut().zip(item).for_each(|(to, from)| *to = from ^ lap);
                *next += 1;
                room.len().min(item.len())
            }
        }
    }
}

/// SplitMix64's finish. A generator for each (validator, item) pair would cost too much.
fn mix(mut value: u64) -> u64 {
    value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

fn fraction(lot: u64) -> f64 {
    (lot >> 11) as f64 / (1_u64 << 53) as f64
}

#[cfg(test)]
mod tests;
