//! Drawing a strategy, and changing one a little.
//!
//! Attackers may send anything, but may not fill a victim's link with traffic that it did not grant.
//! So `give`, `replay` and the attacks on the port are never drawn, and added packets have a least gap.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use super::strategy::{Arena, MAX_SPEED, Strategy, Team, name_of};
use crate::scenario::{
    Amount, Behaviour, Block, Conduct, Field, Flaw, Forgery, Misleading, Part, Pulse, Request,
    Tactic, Topic, Victims,
};

const MAX_TEAMS: usize = 3;
const MAX_TACTICS: usize = 24;
/// The least time between two packets that one tactic adds for one victim.
const MIN_GAP_MS: f64 = 40.0;

/// Draws strategies for one arena.
pub(super) struct Mutator<'a> {
    pub arena: &'a Arena,
    pub rng: &'a mut ChaCha8Rng,
}

/// Whole strategies.
impl Mutator<'_> {
    /// One that owes nothing to earlier ones. A useless tactic seldom spoils a good one, so a run
    /// tries many at once. Most lies count only if the liar has a role, so it usually asks for those.
    pub fn fresh(&mut self) -> Strategy {
        loop {
            let roles = [Behaviour::Dial, Behaviour::Subscribe].into_iter();
            let roles = roles.filter(|_| self.rng.random_bool(0.75));
            let mut tactics: Vec<_> =
                roles.map(|behaviour| Tactic { behaviour, ..Tactic::default() }).collect();
            tactics.extend((0..self.rng.random_range(6..=16)).map(|_| self.tactic()));
            let strategy = Strategy {
                stake: self.arena.max_stake,
                speed: MAX_SPEED,
                declared: None,
                fills_lanes: None,
                teams: vec![Team { keys: self.arena.max_keys, tactics }],
                turns: Vec::new(),
            };
            if self.arena.allows(&strategy) {
                return strategy;
            }
        }
    }

    /// A few changes to `parent`, some of which may take tactics from `other`.
    pub fn child(&mut self, parent: &Strategy, other: &Strategy) -> Strategy {
        loop {
            let mut child = parent.clone();
            for _ in 0..self.pick(&[1, 1, 2, 3, 5]) {
                self.change(&mut child, other);
            }
            let is_small = child.teams.len() <= MAX_TEAMS
                && child.tactics().count() <= MAX_TACTICS.max(parent.tactics().count());
            if child != *parent && is_small && self.arena.allows(&child) {
                return child;
            }
        }
    }

    fn change(&mut self, strategy: &mut Strategy, other: &Strategy) {
        let team = self.rng.random_range(0..strategy.teams.len());
        let tactics = &mut strategy.teams[team].tactics;
        let at = self.rng.random_range(0..tactics.len());
        match self.rng.random_range(0..20) {
            0..5 => tactics.extend((0..self.pick(&[1, 2, 4])).map(|_| self.tactic())),
            5..8 => {
                let kept = self.pick(&[0.6, 0.85, 1.0]);
                let gone = tactics.remove(at);
                tactics.retain(|_| self.rng.random_bool(kept));
                tactics.extend(tactics.is_empty().then_some(gone));
            }
            8..10 => tactics[at].behaviour = self.same_kind(tactics[at].behaviour),
            10 => tactics[at].on = self.victims(),
            11 => self.set_times(&mut tactics[at]),
            12..14 => {
                let theirs = other.tactics().filter(|_| self.rng.random_bool(0.4));
                let new: Vec<_> = theirs.filter(|t| !tactics.contains(t)).cloned().collect();
                tactics.extend(new);
            }
            14 => {
                // Many attacks work only if all their tactics have one victim, or one moment.
                let model = self.tactic();
                let is_victims = self.rng.random();
                for tactic in tactics {
                    let Tactic { behaviour, on, .. } = tactic.clone();
                    *tactic = match is_victims {
                        true => Tactic { on: model.on.clone(), ..tactic.clone() },
                        false => Tactic { behaviour, on, ..model.clone() },
                    };
                }
            }
            15 | 16 => self.change_teams(&mut strategy.teams, team, other),
            17 => self.change_turns(&mut strategy.turns),
            _ => self.change_means(strategy),
        }
    }

    fn change_teams(&mut self, teams: &mut Vec<Team>, at: usize, other: &Strategy) {
        let moved = self.rng.random_range(1..=teams[at].keys);
        teams[at].keys -= moved;
        let to = self.rng.random_range(0..=teams.len());
        if let Some(team) = teams.get_mut(to) {
            team.keys += moved;
        } else {
            let model = if self.rng.random() { &teams[at] } else { &other.teams[0] };
            let mut tactics = model.tactics.clone();
            tactics.push(self.tactic());
            teams.push(Team { keys: moved, tactics });
        }
        teams.retain(|team| team.keys > 0);
    }

    /// Keys, stake, links and seats.
    fn change_means(&mut self, strategy: &mut Strategy) {
        let Arena { max_keys, max_stake, .. } = *self.arena;
        match self.rng.random_range(0..5) {
            0 => {
                let keys = self.between(1.0, 4.0 * max_keys as f64).min(max_keys as f64);
                let scale = keys / strategy.keys() as f64;
                for team in &mut strategy.teams {
                    team.keys = ((team.keys as f64 * scale) as usize).max(1);
                }
            }
            1 => strategy.stake = self.between(max_stake / 100.0, 10.0 * max_stake).min(max_stake),
            2 => strategy.speed = self.between(0.1, 10.0 * MAX_SPEED).min(MAX_SPEED),
            3 => strategy.declared = self.rng.random_bool(0.6).then(|| self.between(0.01, 100.0)),
            _ => strategy.fills_lanes = self.rng.random_bool(0.7).then(|| self.between(0.4, 1.0)),
        }
    }

    fn change_turns(&mut self, turns: &mut Vec<Block>) {
        if !turns.is_empty() && self.rng.random() {
            turns.remove(self.rng.random_range(0..turns.len()));
        }
        if self.rng.random_bool(0.8) {
            let honest = &self.arena.honest;
            // Just ahead of the next block, just behind the last, or at any time between.
            let anywhere = self.rng.random_range(-1.0..1.0);
            let offset = self.pick(&[0.0, 0.98, 0.9, -0.99, anywhere]);
            turns.push(Block {
                slot: self.rng.random_range(0..self.arena.blocks()) as u64,
                by_attacker: true,
                size_mb: Some(honest.blocks.size_mb * self.pick(&[0.01, 1.0, 2.0, 2.0])),
                offset_s: Some(rounded(offset * honest.node.slot_s)),
                conduct: self.conduct(),
                ..Block::default()
            });
        }
    }

    fn conduct(&mut self) -> Conduct {
        use Conduct::*;
        if self.arena.honest.blocks.items.is_none() || self.rng.random_bool(0.3) {
            return self.pick(&[
                Honest,
                Equivocate(2),
                Equivocate(8),
                Inconsistent(Flaw::BadParity),
            ]);
        }
        Misleads(Misleading {
            slice: None,
            recipe: self.pick(Forgery::VARIANTS),
            items_to: self.pick(&[None, Some(1)]),
            recipe_to: self.pick(&[None, Some(1)]),
            withholds: self.rng.random(),
            never_publishes: self.rng.random_bool(0.2),
            flood: self.pick(&[0, 30, 300]),
            flood_mb: self.between(0.01, 1.0),
        })
    }
}

/// Tactics.
impl Mutator<'_> {
    fn tactic(&mut self) -> Tactic {
        let mut tactic =
            Tactic { behaviour: self.behaviour(), on: self.victims(), ..Tactic::default() };
        if self.rng.random_bool(0.2) {
            self.set_times(&mut tactic);
        }
        tactic
    }

    fn victims(&mut self) -> Victims {
        match self.rng.random_range(0..20) {
            0..13 => Victims::Everybody,
            13..16 => Victims::Proposer,
            16 => Victims::Slowest(self.between(0.02, 0.6)),
            17 => Victims::Fastest(self.between(0.02, 0.6)),
            18 => Victims::Mates,
            _ => Victims::Lane(self.rng.random_range(0..16)),
        }
    }

    fn set_times(&mut self, tactic: &mut Tactic) {
        let slot_s = self.arena.honest.node.slot_s;
        let block_s = slot_s * self.rng.random_range(0..self.arena.blocks()) as f64;
        let near_s = rounded(block_s + slot_s * self.rng.random_range(-0.3..0.2));
        // A pulse counts from its beginning, so one that covers the warm-up begins whole slots early.
        let phase_s = rounded(slot_s * self.rng.random_range(0.0..1.0)) - 20.0 * slot_s;
        let each_slot = Pulse { every_s: slot_s, for_s: self.between(0.03 * slot_s, 0.9 * slot_s) };
        let every_s = self.between(0.1, 2.0 * slot_s);
        (tactic.from_s, tactic.until_s, tactic.pulse) = self.pick(&[
            (None, None, None),
            (Some(near_s), None, None),
            (None, Some(near_s), None),
            (Some(phase_s), None, Some(each_slot)),
            (Some(phase_s), None, Some(each_slot)),
            (None, None, Some(Pulse { every_s, for_s: every_s / 2.0 })),
        ]);
    }

    fn behaviour(&mut self) -> Behaviour {
        use Behaviour::*;
        let every_ms = self.between(MIN_GAP_MS, 2000.0);
        let (share, other_share) = (self.share(), self.share());
        let slot_s = self.arena.honest.node.slot_s;
        // A behaviour has about as many tickets as it has forms.
        match self.rng.random_range(0..75) {
            0..30 => self.lie(),
            30..42 => {
                let count = self.pick(&[1, 1, 4, 16]);
                Flood { ask: self.pick(Request::VARIANTS), count, every_ms }
            }
            42..47 => Mute(self.pick(Topic::VARIANTS)),
            47..51 => WithholdOnly(self.pick(Part::VARIANTS)),
            51..53 => Withhold,
            53..55 => Testify { fellows: share, honest: other_share, every_ms },
            55 => Dial,
            56 => Subscribe,
            57 => FalseLoad,
            58 => FalseHoldings,
            59 => ClaimLoss(share),
            60 => AckEvery(self.pick(&[1, 4, 16])),
            61 => Decoys {
                skip: self.pick(&[0, 4, 32]),
                late_ms: self.between(10.0, 1000.0),
                every_ms,
                // Filling a link is outside the threat model, and would win every search.
                bytes: 0,
            },
            62 => DelayMs(self.between(20.0, 2000.0)),
            63 => Drip(self.between(0.05, 0.9)),
            64 => Repeat(share),
            65 => RefuseAfterMs(self.between(10.0, 1500.0)),
            66 => PlayDead,
            67 => HangUp { every_ms: every_ms.max(250.0) },
            68 => FalseReceipts,
            69 => DelayRivalsS(self.between(0.1 * slot_s, slot_s)),
            70 => DripSeeds { slots: 2, size_mb: 0.5, every_ms: every_ms.max(10.0 * MIN_GAP_MS) },
            71..73 => Junk,
            73 => FalseRoster,
            _ => self.pick(&[Leech, AskMore, StaleSlots, FutureSlots, CorruptChunk, CorruptProof]),
        }
    }

    fn lie(&mut self) -> Behaviour {
        // Lies in these mostly end the link, and with it all the other tactics.
        let is_risky =
            |field| matches!(field, Field::Slot | Field::SetEnd | Field::Index | Field::Newest);
        let field = self.pick(Field::VARIANTS);
        if is_risky(field) && self.rng.random_bool(0.8) {
            return self.lie();
        }
        let (times, plus) = match self.rng.random_range(0..8) {
            0 | 1 => (0.0, 0.0),
            2..5 => (0.0, 1e6),
            5 => (0.0, self.between(1.0, 10_000.0)),
            6 => (1.0, self.between(1.0, 10_000.0)),
            _ => (self.between(0.02, 50.0), 0.0),
        };
        Behaviour::Lie { field, times, plus }
    }

    /// The same behaviour with other numbers, if it is one that is ever drawn.
    fn same_kind(&mut self, old: Behaviour) -> Behaviour {
        let name = name_of(old);
        (0..1000).map(|_| self.behaviour()).find(|&new| name_of(new) == name).unwrap_or(old)
    }
}

/// Numbers.
impl Mutator<'_> {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(self.rng).expect("there is a choice")
    }

    /// A draw whose logarithm is uniform.
    fn between(&mut self, least: f64, most: f64) -> f64 {
        rounded(Amount::Between([least, most]).log_uniform(self.rng))
    }

    fn share(&mut self) -> f64 {
        let part = self.between(0.05, 1.0);
        self.pick(&[0.0, 1.0, 1.0, part, part])
    }
}

/// To three digits, so that a find is easy to read.
fn rounded(value: f64) -> f64 {
    format!("{value:.2e}").parse().expect("a number can be read back")
}
