//! A *probe*: a series of trains, each sized by what the last one showed.

use std::time::Duration;

use super::{AGREEMENT, Controller, Event, GROWTH, ROUTINE_GAIN, STARTUP_GAIN, State};
use crate::capacity::Direction;
use crate::capacity::cut::{Cut, Ground};
use crate::capacity::meter::{LossCounts, Reading};
use crate::capacity::plateau::{Plateau, Verdict};
use crate::tunable::millis;
use crate::{BYTES_PER_MBIT, Confidence};

/// A probe ends after this many trains, not counting those of a startup that found more room.
pub(super) const MAX_TRIES: u32 = 6;
/// The reference paths are partly just lucky, so they may say this much more than the median path. It is
/// well within [`AGREEMENT`], or luck alone could overturn a measured rate.
const MAX_LUCK: f64 = 1.05;
/// The first train is slow enough to show a slow link's usual loss before one fills it.
const FIRST_TRAIN: f64 = 3.0 * BYTES_PER_MBIT;

#[derive(Default)]
pub(super) struct Probe {
    /// The least that trains or real traffic had found as it began. It cannot go below that.
    pub floor: f64,
    /// The claim that it checks, and what trains had found before.
    pub dispute: Option<(f64, f64)>,
    /// Its trains are no slower than this.
    pub least_train: f64,
    /// In a startup, its next train is sized as if the link had carried this.
    head_start: f64,
    tries: u32,
    /// What the link had shown as it began.
    shown: f64,
    plateau: Plateau,
    /// Whether it has tested a guess beside this node's blocks. A queue may then be theirs.
    is_beside_blocks: bool,
    /// What the last train delivered and lost, if it met no queue. Once a faster train has delivered
    /// more, that loss is known to be random.
    last: Option<(f64, LossCounts)>,
}

impl Controller {
    /// The rate and the length of the next train, while a probe is under way.
    pub fn train(&self) -> Option<(f64, Duration)> {
        let probe = self.probe.as_ref()?;
        let (claim, proven) = probe.dispute.unwrap_or((self.rate, self.rate));
        let (short, long) = (millis(self.tuning.train_ms), millis(self.tuning.confirm_ms));
        Some(match self.state {
            State::Startup { best } => {
                ((STARTUP_GAIN * best.max(probe.head_start)).max(FIRST_TRAIN), short)
            }
            State::Confirm { train } => (train, long),
            _ if claim == proven => ((ROUTINE_GAIN * self.rate).max(probe.least_train), short),
            // A fall that was not believed is real if twice the claim fills the link.
            _ if claim < self.rate => ((STARTUP_GAIN * claim).max(probe.least_train), short),
            // That overfills the link even if a third of the helpers send nothing.
            _ => ((STARTUP_GAIN * claim.min(proven)).max(proven).max(probe.least_train), short),
        })
    }

    pub fn begin_probe(&mut self) {
        let least = [self.proven, self.unheeded].into_iter().flatten().fold(self.rate, f64::min);
        let floor = if self.confidence == Confidence::Measured { least } else { 0.0 };
        self.probe = Some(Probe {
            floor,
            dispute: self.dispute(),
            shown: self.cut.shown(),
            ..Probe::default()
        });
        self.unheeded = None;
    }

    /// Has the next train test the guess, or this `rate` if that is lower, in place of doubling its way there.
    pub fn skip_to(&mut self, rate: f64) {
        if let Some(probe) = self.probe.as_mut().filter(|_| self.proven.is_none()) {
            probe.head_start = rate.min(self.rate);
        }
    }

    /// Has a probe look for more room, and says whether one does.
    pub fn begin_search(&mut self) -> bool {
        let may_have_room = self.rate < self.ceiling;
        if may_have_room && self.probe.is_none() {
            self.begin_probe();
        }
        self.probe.iter_mut().for_each(|probe| probe.least_train = FIRST_TRAIN);
        may_have_room
    }

    /// Takes in what a train showed. `is_fastest` says that the helpers allow no faster one. Returns true if
    /// such a train has passed with room to spare.
    pub fn on_train(&mut self, reading: Option<Reading>, span: Duration, is_fastest: bool) -> bool {
        let load = self.load();
        let train = self.train().map_or(f64::INFINITY, |(rate, _)| rate);
        let Some(probe) = &mut self.probe else { return false };
        probe.head_start = 0.0;
        let Some(reading) = reading else {
            probe.tries += MAX_TRIES / 2;
            if probe.tries >= MAX_TRIES {
                self.end_probe();
            }
            return false;
        };
        let first = self.judge.judge(&reading);
        let this = (!first.has_queue).then_some((first.least, reading.fair()));
        if let Some((delivered, counts)) = std::mem::replace(&mut probe.last, this)
            && first.least > GROWTH * delivered
        {
            self.judge.learn_loss(counts);
        }
        let is_startup = matches!(self.state, State::Startup { .. });
        let mut finding = self.judge.judge(&reading);
        let is_shared = self.sharing.is_shared();
        // A node that starts among blocks has read no load yet. An uplink's reading counts all that was sent, so it shows them.
        probe.is_beside_blocks |= self.direction == Direction::Up
            && self.confidence == Confidence::Guess
            && self.has_met_block
            && reading.median_rate > STARTUP_GAIN * train;
        let is_idle = load < finding.least / 2.0 && !probe.is_beside_blocks;
        let span = is_idle.then_some(span);
        // The queues of a downlink's helpers may spare the reference paths, and would pass for a hidden overload.
        let queue = match self.direction {
            Direction::Up => reading.queue,
            Direction::Down => reading.queue.max(reading.median_queue),
        };
        let seen = Reading { queue, ..reading };
        let verdict = probe.plateau.review((&seen, &finding), span, is_startup, is_shared);
        match verdict {
            Verdict::Stands => {}
            Verdict::Open { offered } => probe.head_start = offered,
            Verdict::Shared { .. } => {
                probe.head_start = finding.least * finding.overload;
                self.sharing.on_elastic();
            }
            Verdict::RandomLoss => {
                self.judge.relearn_loss(reading.fair());
                finding = self.judge.judge(&reading);
            }
        }
        if !matches!(verdict, Verdict::Stands | Verdict::Shared { is_fair: true }) {
            (finding.is_full, finding.is_strained) = (false, false);
        }
        // The rate that this train was to check may be only a share as well, unless the queue is this node's own.
        let is_open = !matches!(verdict, Verdict::Stands | Verdict::RandomLoss) && !finding.is_full;
        if is_open && !is_startup && is_idle {
            self.state = State::Startup { best: self.rate };
        }
        let shown = probe.shown;
        let before = if let State::Startup { best } = self.state { best } else { self.rate };
        let has_grown = finding.least > GROWTH * before;
        let is_clear = finding.overload > self.tuning.confirm_gain || is_fastest;
        let is_full = finding.is_full && (is_clear || !has_grown);
        // Peers that acknowledge what never came can hide that the link is full, but not its rate.
        // With no strain, a train that brought little had helpers that sent little.
        // A slow train has few helpers, so the median is too easily had to bear out a claimed fall.
        let dispute = probe.dispute;
        let is_fall = dispute.is_some_and(|(claim, proven)| claim < proven);
        let is_hidden = finding.is_strained && !is_fall && (!is_startup || !has_grown);
        probe.tries += u32::from(!is_startup || !has_grown);
        let is_over = probe.tries >= MAX_TRIES || (is_fastest && !is_full);
        self.step(if is_full {
            let is_policer = finding.dropped > 0.0 && !finding.has_queue;
            Event::TrainFilled { rate: finding.most.min(MAX_LUCK * finding.median), is_policer }
        } else if is_hidden && !is_fastest {
            let rate =
                if is_startup { before.max(finding.least) } else { before.min(finding.median) };
            Event::TrainFilled { rate, is_policer: false }
        } else {
            Event::TrainPassed(finding.least)
        });
        self.proven = Some(self.rate);
        if is_full {
            // Loss alone may be a spell, so only a queue settles that the link has slowed, and not one of this node's making.
            let is_cut = (!finding.has_queue || self.is_starved()) && GROWTH * self.rate < shown;
            if is_cut {
                self.cut.on_overload(self.starvation.ground(Ground::Weak), self.rate);
            } else {
                self.cut = Cut::new(self.rate);
            }
        }
        if let Some((claim, proven)) = dispute {
            // A link that really carried more is found to carry all of that.
            let bar = if proven < claim { claim / AGREEMENT } else { (claim * proven).sqrt() };
            self.is_misled = (self.rate < bar) == (proven < claim);
        }
        if is_over || matches!(self.state, State::Steady { .. }) {
            self.end_probe();
        }
        is_fastest && !is_full && !finding.is_strained && self.rate < self.ceiling
    }
}
