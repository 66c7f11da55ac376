//! The keys that this node has lost, and whom it asks for their records.
//!
//! A request stands for as long as its link, so a key that is simply down costs a few messages and then nothing.
//! A follower also keeps requests open for a few validators that it has not lost, so that it can still reach one for a
//! lookup after they have moved.
//! In a large set only a key's own neighbours have its record, so its lane-mates are asked first.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use swell_types::wire::List;
use swell_types::wire::addresses::{Addresses, MAX_WANTED};
use swell_types::{Membership, PeerId, PublicKey, Time};

use super::Output;
use super::book::Book;
use super::neighbour::Neighbour;

/// A key is no longer looked for once it has not been dialled for this long. Dials back off to 7 s.
const PATIENCE: Duration = Duration::from_secs(15);
/// So many peers are asked for a key at first, and as many more each second, up to the second number.
const ASKED: (usize, usize) = (8, 32);
/// The most messages of requests in one tick.
const MAX_MESSAGES: usize = 16;
/// A follower asks so many validators at a time, since most of them may have moved too.
const LOOKUPS: usize = 3;
/// It follows the moves of so many validators, through so many of its upstreams.
const WATCHED: (usize, usize) = (32, 2);
/// It waits between lookups for a tenth of the time for which the key has been lost, and at least for this long.
const MIN_LOOKUP_GAP: Duration = Duration::from_secs(1);
/// The longest such wait while it has no upstream, and while it has one.
const MAX_LOOKUP_GAP: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(300));

struct Search {
    peer: PeerId,
    since: Time,
    /// When a dial last failed, or the link was last seen to be silent.
    missed_at: Time,
    /// The failed dials since the key last answered.
    failures: usize,
    /// When to ask more peers, and when validators were last looked up.
    ask_at: Time,
    looked_up_at: Time,
}

pub(super) struct Searches {
    lost: BTreeMap<PublicKey, Search>,
    /// The position in the roster from which a follower watches validators and looks them up. Each has its own.
    start: usize,
    /// How far its lookups have gone from there, since it last had all its upstreams.
    cursor: usize,
}

impl Searches {
    pub fn new(seed: &[u8; 32]) -> Self {
        let start = u16::from_le_bytes([seed[0], seed[1]]).into();
        Self { lost: BTreeMap::new(), start, cursor: 0 }
    }

    pub fn lost(&self) -> impl Iterator<Item = &PublicKey> {
        self.lost.keys()
    }

    pub fn is_lost(&self, key: &PublicKey) -> bool {
        self.lost.contains_key(key)
    }

    pub fn failures(&self, key: &PublicKey) -> usize {
        self.lost.get(key).map_or(0, |search| search.failures)
    }

    pub fn on_silence(&mut self, now: Time, peer: PeerId, key: PublicKey) {
        self.miss(now, peer, key);
    }

    pub fn on_failed_dial(&mut self, now: Time, peer: PeerId, key: PublicKey) {
        self.miss(now, peer, key).failures += 1;
    }

    fn miss(&mut self, now: Time, peer: PeerId, key: PublicKey) -> &mut Search {
        let new = Search {
            peer,
            since: now,
            missed_at: now,
            failures: 0,
            ask_at: now,
            looked_up_at: now,
        };
        let search = self.lost.entry(key).or_insert(new);
        (search.peer, search.missed_at) = (peer, now);
        search
    }

    /// Has the next dial to a lost key go to its best address, and gives its connection.
    pub fn restart(&mut self, key: &PublicKey) -> Option<PeerId> {
        let search = self.lost.get_mut(key)?;
        search.failures = 0;
        Some(search.peer)
    }

    pub fn end(&mut self, key: &PublicKey) {
        self.lost.remove(key);
        if self.lost.is_empty() {
            self.cursor = 0;
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.lost.retain(|_, search| now - search.missed_at < PATIENCE);
    }

    /// The requests to send now.
    pub fn ask(
        &mut self,
        now: Time,
        members: &Membership,
        book: &Book,
        neighbours: &mut BTreeMap<PeerId, Neighbour>,
    ) -> Vec<(PeerId, Addresses)> {
        let epoch = members.current_epoch();
        let lane_of = |key: &PublicKey| epoch.lanes().lane_of(epoch.find(key)?);
        let mut holders =
            Vec::from_iter(neighbours.iter_mut().filter(|(peer, it)| it.is_holder(**peer)));
        let mut wants = BTreeMap::<PeerId, Vec<_>>::new();
        for (key, search) in self.lost.iter_mut().filter(|(_, it)| now >= it.ask_at) {
            let Some(least) = book.next_sequence(key).filter(|_| !holders.is_empty()) else {
                continue;
            };
            let open = holders.iter().filter(|(_, it)| it.asked.contains(key)).count();
            let (lane, mut left) = (lane_of(key), ASKED.0.min(ASKED.1.saturating_sub(open)));
            if left > 0 {
                holders.sort_by_cached_key(|(_, it)| {
                    (Reverse((lane_of(&it.key) == lane, it.is_contact)), it.asked.len())
                });
            }
            for (peer, holder) in &mut holders {
                let batch = wants.get(*peer).map(Vec::len);
                let fits = batch.map_or(wants.len() < MAX_MESSAGES, |len| len < MAX_WANTED);
                if left > 0 && fits && holder.ask(*key) {
                    wants.entry(**peer).or_default().push((*key, least));
                    left -= 1;
                }
            }
            search.ask_at = now + Duration::from_secs(1);
        }
        wants.into_iter().map(|(peer, keys)| (peer, Addresses::Want { keys: List(keys) })).collect()
    }

    /// The validators that a follower can dial, from its own place in the roster on.
    fn validators<'a>(&self, members: &'a Membership) -> impl Iterator<Item = PublicKey> + use<'a> {
        let all = members.current_epoch().roster().validators();
        let (before, from) = all.split_at(self.start % all.len());
        from.iter().chain(before).filter(|it| it.address.is_some()).map(|it| it.key)
    }

    /// The requests by which a follower watches validators.
    pub fn watch(
        &self,
        members: &Membership,
        book: &Book,
        neighbours: &mut BTreeMap<PeerId, Neighbour>,
    ) -> Vec<(PeerId, Addresses)> {
        let holders = neighbours.iter_mut().filter(|(peer, it)| it.is_holder(**peer));
        let request = |(&peer, holder): (&PeerId, &mut Neighbour)| {
            let keys = self.validators(members).take(WATCHED.0);
            let wants = keys.filter_map(|key| Some((key, book.next_sequence(&key)?)));
            let new = Vec::from_iter(wants.filter(|it| holder.ask(it.0)).take(MAX_WANTED));
            (!new.is_empty()).then_some((peer, Addresses::Want { keys: List(new) }))
        };
        holders.take(WATCHED.1).filter_map(request).collect()
    }

    /// The lookups that a follower should start now for these upstreams.
    pub fn look_up(
        &mut self,
        now: Time,
        members: &Membership,
        upstreams: &[PublicKey],
        is_cut_off: bool,
    ) -> Vec<Output> {
        let longest = if is_cut_off { MAX_LOOKUP_GAP.0 } else { MAX_LOOKUP_GAP.1 };
        let is_due = |search: &Search| {
            now - search.looked_up_at >= ((now - search.since) / 10).clamp(MIN_LOOKUP_GAP, longest)
        };
        let due = self.lost.iter().filter(|(key, it)| upstreams.contains(key) && is_due(it));
        let Some((&subject, _)) = due.min_by_key(|(_, it)| it.looked_up_at) else {
            return Vec::new();
        };
        self.lost.entry(subject).and_modify(|search| search.looked_up_at = now);
        let others = Vec::from_iter(self.validators(members).filter(|key| !self.is_lost(key)));
        let turns = self.cursor..self.cursor + LOOKUPS.min(others.len());
        self.cursor = turns.end;
        let at = |turn: usize| others[turn % others.len()];
        let lookups = turns.clone().map(|turn| Output::LookUp(at(turn), subject));
        // Only the nodes above a relay have its record, and they may have moved with it. So each validator is also asked
        // where another is, and a different one in each pass through the roster.
        let is_stranded = is_cut_off && !members.is_validator(&subject) && others.len() > 1;
        let of_others = turns.filter(|_| is_stranded).map(|turn| {
            Output::LookUp(at(turn), at(turn + 1 + turn / others.len() % (others.len() - 1)))
        });
        lookups.chain(of_others).collect()
    }
}
