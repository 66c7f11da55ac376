//! Catching up: how long a validator that was live took over the old blocks that its client wanted.

use std::ops::Range;

use super::{Facts, LIVE_AFTER_S};
use crate::plan::Condition;

/// The time that a backlog may take beyond its floors, for finding peers, headers and holders.
const START_UP_S: f64 = 1.0;

/// A time in which a live validator's client was waiting for at least one old block.
pub(crate) struct Backlog {
    pub validator: usize,
    /// It also ends if the validator goes away, its client gives up, or the run ends.
    pub span: Range<f64>,
    /// What the downlink needs for every block that was wanted in that time, live ones included.
    pub floor_s: f64,
}

impl Backlog {
    pub fn took_s(&self) -> f64 {
        self.span.end - self.span.start
    }

    /// How many times its floor it took, beyond the first second.
    pub fn floors(&self) -> f64 {
        (self.took_s() - START_UP_S).max(0.0) / self.floor_s
    }
}

struct Wish {
    span: Range<f64>,
    bytes: usize,
    is_old: bool,
}

impl Facts<'_> {
    /// Every backlog of every honest validator.
    pub fn backlogs(&self) -> Vec<Backlog> {
        let mut backlogs = Vec::new();
        for validator in 0..self.lives.len() {
            let wishes = self.wishes(validator);
            let mut spans: Vec<Range<f64>> = Vec::new();
            for wish in wishes.iter().filter(|wish| wish.is_old) {
                match spans.last_mut() {
                    Some(last) if wish.span.start <= last.end => {
                        last.end = last.end.max(wish.span.end);
                    }
                    _ => spans.push(wish.span.clone()),
                }
            }
            for span in spans {
                let overlaps = |w: &&Wish| w.span.start < span.end && span.start < w.span.end;
                let bytes: usize = wishes.iter().filter(overlaps).map(|wish| wish.bytes).sum();
                let link = self.lives[validator].link(span.start, span.end);
                let floor_s = 8.0 * bytes as f64 / link.down_bps as f64;
                backlogs.push(Backlog { validator, span, floor_s });
            }
        }
        backlogs
    }

    /// When a validator was live and wanted each honest block that got out, earliest first.
    fn wishes(&self, validator: usize) -> Vec<Wish> {
        let live = self.lives[validator].spans(Condition::is_live);
        let mut wishes = Vec::new();
        for (_, origin, said) in self.published() {
            let publish = &self.publishes[origin.block];
            let is_out = self.is_honest_block(origin.block) && publish.dispersed_s.is_some();
            let Some(dialogue) = said.dialogues.get(&validator).filter(|_| is_out) else {
                continue;
            };
            let bytes = self.plan.blocks[origin.block].size_bytes;
            for wait in dialogue.waits(self.end_s) {
                for live in &live {
                    let span = wait.span.start.max(live.start)..wait.span.end.min(live.end);
                    let is_old = span.start > publish.start_s + LIVE_AFTER_S;
                    wishes.extend((!span.is_empty()).then_some(Wish { span, bytes, is_old }));
                }
            }
        }
        wishes.sort_by(|a, b| a.span.start.total_cmp(&b.span.start));
        wishes
    }
}
