//! One validator's condition over time, from the actions that the harness applied to it.
//!
//! Only the harness can take a node out of the live set. A node that crashes by itself stays
//! "live", and answers for everything that it then fails to do.

use std::ops::Range;

use crate::plan::{Action, Condition, DiskState, Link, Validator};

pub(crate) struct Life {
    /// Each condition with the time that it began. The first began before the run.
    changes: Vec<(f64, Condition)>,
    /// The most that its operator lets it use.
    ceiling: Link,
    /// When the process was started again.
    starts: Vec<f64>,
    /// When its disk was emptied, rolled back or damaged.
    pub damage: Vec<f64>,
    /// When it was killed or lost power.
    pub crashes: Vec<f64>,
    /// When its client abandoned every call.
    pub give_ups: Vec<f64>,
    /// When it may have been draining. Only a cancel or an empty disk is sure to end a drain.
    drains: Vec<Range<f64>>,
}

impl Life {
    pub fn new(validator: &Validator) -> Self {
        let changes = vec![(f64::NEG_INFINITY, Condition::new(validator.link))];
        Self {
            changes,
            ceiling: Link {
                up_bps: validator.max_up_bps.unwrap_or(u64::MAX),
                down_bps: validator.max_down_bps.unwrap_or(u64::MAX),
            },
            starts: Vec::new(),
            damage: Vec::new(),
            crashes: Vec::new(),
            give_ups: Vec::new(),
            drains: Vec::new(),
        }
    }

    pub fn apply(&mut self, t_s: f64, action: Action) {
        let &(since_s, before) = self.changes.last().expect("there is a first condition");
        match action {
            Action::Kill | Action::PowerLoss if before.running => self.crashes.push(t_s),
            Action::Restart(disk) if !before.running => {
                self.starts.push(t_s);
                self.damage.extend((disk != DiskState::Kept).then_some(t_s));
            }
            Action::GiveUp => self.give_ups.push(t_s),
            _ => {}
        }
        let open = self.drains.last_mut().filter(|drain| drain.end.is_infinite());
        match (action, open) {
            (Action::Drain(true), None) => self.drains.push(t_s..f64::INFINITY),
            (Action::Drain(false), Some(drain)) if before.is_up() => drain.end = t_s,
            (Action::Restart(DiskState::Emptied), Some(drain)) if !before.running => {
                drain.end = t_s
            }
            _ => {}
        }
        let mut after = before;
        after.apply(action);
        if after != before {
            self.changes.push((t_s.max(since_s), after));
        }
    }

    /// Every condition that it was in at some instant of `from_s..=to_s`.
    pub fn during(&self, from_s: f64, to_s: f64) -> impl Iterator<Item = &Condition> {
        let first = self.changes.partition_point(|&(t_s, _)| t_s <= from_s) - 1;
        let rest = self.changes[first + 1..].iter().take_while(move |&&(t_s, _)| t_s <= to_s);
        std::iter::once(&self.changes[first]).chain(rest).map(|(_, condition)| condition)
    }

    /// Whether it was up, connected and in step with the others throughout.
    pub fn live(&self, from_s: f64, to_s: f64) -> bool {
        self.during(from_s, to_s).all(Condition::is_live)
    }

    /// True if it may have been draining at some instant of that time. It then confirms nothing.
    pub fn drains(&self, from_s: f64, to_s: f64) -> bool {
        self.drains.iter().any(|drain| drain.start <= to_s && from_s <= drain.end)
    }

    /// The least of each of its true rates over that time, or its ceiling if that is lower.
    pub fn link(&self, from_s: f64, to_s: f64) -> Link {
        self.during(from_s, to_s).fold(self.ceiling, |least, condition| Link {
            up_bps: least.up_bps.min(condition.link.up_bps),
            down_bps: least.down_bps.min(condition.link.down_bps),
        })
    }

    /// The times after `from_s` at which one of its true rates changed.
    pub fn rate_changes(&self, from_s: f64) -> impl Iterator<Item = f64> {
        let changed = self.changes.windows(2).filter(|pair| pair[0].1.link != pair[1].1.link);
        changed.map(|pair| pair[1].0).filter(move |&t_s| t_s > from_s)
    }

    /// The longest stretches of time in which `holds` was true of it.
    pub fn spans(&self, holds: impl Fn(&Condition) -> bool) -> Vec<Range<f64>> {
        let mut spans = Vec::new();
        let mut since = None;
        for (t_s, condition) in &self.changes {
            match (since, holds(condition)) {
                (None, true) => since = Some(*t_s),
                (Some(start_s), false) => {
                    spans.push(start_s..*t_s);
                    since = None;
                }
                _ => {}
            }
        }
        spans.extend(since.map(|start_s| start_s..f64::INFINITY));
        spans
    }

    /// The longest stretches of time in which it was live, or would have been but for a clock that
    /// showed a time within `shown`.
    pub fn in_touch_with(&self, shown: Range<f64>) -> Vec<Range<f64>> {
        let ends = self.changes.iter().skip(1).map(|&(t_s, _)| t_s).chain([f64::INFINITY]);
        let mut spans: Vec<Range<f64>> = Vec::new();
        for (&(start_s, condition), end_s) in self.changes.iter().zip(ends) {
            let ahead_s = condition.clock_ahead_ms as f64 / 1e3;
            let span = if condition.is_live() {
                start_s..end_s
            } else if condition.is_connected() && !condition.lagging {
                start_s.max(shown.start - ahead_s)..end_s.min(shown.end - ahead_s)
            } else {
                continue;
            };
            match spans.last_mut() {
                _ if span.is_empty() => {}
                Some(last) if last.end == span.start => last.end = span.end,
                _ => spans.push(span),
            }
        }
        spans
    }

    /// When the process that was the latest at `t_s` began.
    pub fn last_start_s(&self, t_s: f64) -> f64 {
        let earlier = self.starts.iter().rev().find(|&&start_s| start_s <= t_s);
        earlier.copied().unwrap_or(f64::NEG_INFINITY)
    }

    /// When the process that was running at `t_s` ended.
    pub fn next_exit_s(&self, t_s: f64) -> f64 {
        let spans = self.spans(|condition| condition.running);
        spans.iter().find(|span| span.contains(&t_s)).map_or(t_s, |span| span.end)
    }

    /// When a chunk acknowledged at `t_s` was voided by damage to the disk.
    pub fn next_damage_s(&self, t_s: f64) -> f64 {
        self.damage.iter().copied().find(|&damage_s| damage_s > t_s).unwrap_or(f64::INFINITY)
    }
}
