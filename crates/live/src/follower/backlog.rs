//! The awaited roots that a follower has had no room to ask for.
//!
//! Only a few old blocks are asked for at a time. While those keep coming, the upstreams' silence says
//! nothing of the others. Once a root has been asked for, or if nothing comes, it has no such excuse.

use std::collections::{BTreeMap, BTreeSet};

use swell_codec::Root;

use super::{LATE, STALLED};
use crate::Time;

#[derive(Default)]
pub(super) struct Backlog {
    /// Until when each awaited root may be waiting for its first turn, or for the answer to that.
    until: BTreeMap<Root, Time>,
    /// It counts as moving until this time.
    moves_until: Time,
    /// When the block after the last that has come should have begun.
    pub next_by: Time,
}

impl Backlog {
    /// Notes which roots are being asked for now, and which must wait.
    pub fn on_pass(&mut self, now: Time, asked: &[Root], passed_over: &[Root]) {
        for &root in asked {
            let until = self.until.entry(root).or_insert(now);
            *until = (now + STALLED).min(*until);
        }
        passed_over.iter().for_each(|&root| _ = self.until.entry(root).or_insert(Time::NEVER));
    }

    /// Takes the roots that are still `awaited`, and whether one of them gains.
    pub fn review(&mut self, now: Time, awaited: &BTreeSet<Root>, is_gaining: bool) {
        self.until.retain(|root, _| awaited.contains(root));
        if is_gaining {
            self.moves_until = now + LATE;
        }
    }

    /// The roots that may only be waiting behind others.
    pub fn waiting(&self, now: Time) -> impl Iterator<Item = Root> {
        let is_moving = now < self.moves_until;
        self.until.iter().filter(move |it| is_moving && now < *it.1).map(|it| *it.0)
    }
}
