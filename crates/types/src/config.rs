//! What a driver must decide before it starts a node.

use std::num::NonZeroU64;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::wire::grants::Place;
use crate::{Calendar, ChainId, GuardMode, LinkRates, PublicKey, SecretKey, Slot};

/// A block of slot `s` is kept and served until slot `s + RETAINED_SLOTS` has ended, at least.
pub const RETAINED_SLOTS: u64 = 100;
/// By default it is also kept for this long: time for a validator to reboot, and to catch up.
const RETAINED_FOR: Duration = Duration::from_secs(600);
/// Nodes may disagree by about this long over when a slot begins.
const LEEWAY_MS: u64 = 3000;
/// Shorter slots get no more leeway than these, which bounds the number of live blocks.
pub(crate) const SHORTEST_SLOT_MS: u128 = 50;

/// One node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// The chain that headers and receipts are bound to.
    pub chain: ChainId,
    /// This validator's key.
    pub key: SecretKey,
    /// Longer blocks are neither published nor relayed. All validators must agree on it.
    pub max_block_bytes: u64,
    /// How long a slot usually lasts. A chain that drives slots itself gives an estimate.
    pub slot_duration: Duration,
    /// With more than one, round `r` of height `h` is slot `h * rounds_per_height + r`. Every length
    /// and count of slots is then one of heights. All validators must agree on it.
    pub rounds_per_height: NonZeroU64,
    /// For how many slots a block is kept, within [`RETENTIONS`](Self::RETENTIONS). All validators
    /// must agree on it. The default is ten minutes' worth.
    pub retained_slots: Option<u64>,
    /// Whether slots are read off a wall clock, which may be wrong. A chain's own word is trusted.
    pub slots_follow_clock: bool,
    /// The most that this node sends, in bytes a second on the wire, whatever its uplink carries.
    /// It must be within [`LinkRates::CEILINGS`].
    pub max_up: Option<f64>,
    /// The most that it lets peers send to it, likewise.
    pub max_down: Option<f64>,
    /// How long a client's call to publish may take to reach the engine. The proposer's cap counts from the call.
    pub call_delay: Duration,
    /// The most that blocks take in memory, if that is to be less than six of the largest. Tests
    /// and fuzzers set it, so that a few small blocks fill the memory .
    pub max_memory_bytes: Option<NonZeroU64>,
    /// The link rates that an earlier process last asked its driver to remember.
    pub remembered: Option<LinkRates>,
    /// What must allow a signature.
    pub guard_mode: GuardMode,
    /// The last slot that an earlier process may have signed for, by the signing guard.
    pub last_signed: Option<Slot>,
    /// The last such slot in the key's guard files outside the data directory. See [`last_used`](Self::last_used).
    pub last_signed_apart: Option<Slot>,
    /// The last slot that it is known to have signed for. A slot that was only reserved may have been signed by a twin.
    pub last_recorded: Option<Slot>,
    /// The slots that earlier processes have reserved, and for which they have recorded no root.
    pub unrecorded: Vec<Slot>,
    /// If the first slot is a guess, the earliest that the chain may tell instead. Until it has told one,
    /// nothing is deleted that this one retains.
    pub earliest_slot: Option<Slot>,
    /// Whether an earlier process has run on this disk.
    pub has_run: bool,
    /// The host's name for this process's socket, which a clone may share. By default it is like no other process's.
    pub socket: Place,
    /// The host's name for this process's data directory, likewise.
    pub directory: Place,
    /// That directory, by a name that outlasts a reboot. By default every directory has the same.
    pub origin: Place,
    /// The signing guard's file, likewise.
    pub guard: Place,
    /// The second guard file, if this process keeps one. Its name changes when anything but a node writes it.
    pub second_guard: Option<Place>,
    /// True if a validator set that has begun, even one that has expired, has another validator.
    pub has_had_peers: bool,
    /// The first slot and the fingerprint of each validator set that this disk knows to be withdrawn.
    pub withdrawn_sets: Vec<(Slot, u64)>,
    /// The keys of a follower's upstreams. Upstream `i` is `PeerId(i)`. A validator has none.
    pub upstreams: Vec<PublicKey>,
    /// Whether a follower takes slots, proposers and validator sets from tips.
    pub trusts_upstreams: bool,
    /// For how many slots a follower keeps its blocks, if that is more than the retention. No peer is told.
    pub keep_slots: u64,
    /// The wall clock at the start. It orders this node's tips after those of its earlier processes.
    pub started_unix_ms: u64,
    /// True if the roster lets strangers follow, so that a follower looks for seats at every validator.
    pub is_public: bool,
    /// True if keys that the operator has not named may follow this node. A follower then becomes a relay, if it can be dialled.
    pub serves_strangers: bool,
    /// The most that it sends to followers, in bytes a second on the wire.
    pub max_serve: Option<f64>,
    /// The features that it offers and requires on each link, and the name of its build.
    pub hello: crate::wire::Hello,
    /// Seeds every random choice. Peers should not be able to guess it.
    pub seed: [u8; 32],
}

impl Config {
    /// How many slots can be retained. Each has a record in memory, and has its header compared with peers'.
    pub const RETENTIONS: RangeInclusive<u64> = RETAINED_SLOTS..=20_000;

    /// The last slot that the key may have signed on this host. [`last_signed`](Self::last_signed) alone shows only how old
    /// the data directory is.
    pub fn last_used(&self) -> Option<Slot> {
        self.last_signed.max(self.last_signed_apart)
    }

    /// The defaults: 6 s slots, and room for twice a block of 16 MB.
    pub fn new(chain: ChainId, key: SecretKey, seed: [u8; 32]) -> Self {
        let [a, b, c, d, ..] = blake3::derive_key("swell 1 place", &seed);
        let place = [a, b, c, d];
        Self {
            chain,
            key,
            max_block_bytes: 32_000_000,
            slot_duration: Duration::from_secs(6),
            rounds_per_height: NonZeroU64::MIN,
            retained_slots: None,
            slots_follow_clock: true,
            max_up: None,
            max_down: None,
            call_delay: Duration::ZERO,
            max_memory_bytes: None,
            remembered: None,
            guard_mode: GuardMode::Peers,
            last_signed: None,
            last_signed_apart: None,
            last_recorded: None,
            unrecorded: Vec::new(),
            earliest_slot: None,
            has_run: false,
            socket: place,
            directory: place,
            origin: Place::default(),
            guard: Place::default(),
            second_guard: None,
            has_had_peers: false,
            withdrawn_sets: Vec::new(),
            upstreams: Vec::new(),
            trusts_upstreams: false,
            keep_slots: 0,
            started_unix_ms: 0,
            is_public: false,
            serves_strangers: false,
            max_serve: None,
            hello: crate::wire::Hello::of_this_build(),
            seed,
        }
    }

    /// How many slots are retained where they last so long, unless that is `given`.
    pub fn retention(slot_duration: Duration, given: Option<u64>) -> u64 {
        let default = RETAINED_FOR.as_nanos().div_ceil(slot_duration.as_nanos().max(1)) as u64;
        given.unwrap_or(default).clamp(*Self::RETENTIONS.start(), *Self::RETENTIONS.end())
    }

    /// For how long a block is kept, however fast the slots go, if that is promised.
    pub fn retained_for(&self) -> Option<Duration> {
        self.retained_slots.is_none().then_some(RETAINED_FOR)
    }

    /// What measures the distance between slots.
    pub fn calendar(&self) -> Calendar {
        let retained = Self::retention(self.slot_duration, self.retained_slots);
        Calendar { rounds: self.rounds_per_height, leeway: self.leeway(), retained }
    }

    /// How many slots a block may be early or late and still be relayed as live: two, or more where
    /// slots are so short that nodes disagree by more. For its own blocks a node allows one slot
    /// fewer, so that its peers still take them.
    pub fn leeway(&self) -> u64 {
        (LEEWAY_MS / self.slot_duration.as_millis().max(SHORTEST_SLOT_MS) as u64).max(2)
    }
}
