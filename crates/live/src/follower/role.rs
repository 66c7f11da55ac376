//! Whether a follower relays, and which stripe.
//!
//! One that lets strangers in asks its sources for a dial back. It is reachable once a node connects that it has not
//! dialled itself, since a NAT lets in only those. It then relays the stripe that a source says is scarcest.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::upstream::Upstream;
use crate::Time;
use crate::cx::Cx;
use crate::wire::relay::{Relay, Role, Stripes};

/// The gap between requests for a dial back. After the first few it doubles so many times: a NAT seldom opens later.
const DIAL_BACK_GAP: Duration = Duration::from_secs(1);
const PROMPT_DIAL_BACKS: u32 = 4;
const MAX_DOUBLINGS: u32 = 9;
/// A stripe is drawn by lot if no advice has come after this long.
const ADVICE_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) enum Duty {
    /// Strangers may not connect.
    Closed,
    Untested {
        ask_at: Time,
        attempts: u32,
    },
    Reachable {
        since: Time,
    },
    Relay {
        stripe: u8,
    },
}

impl Duty {
    pub fn new(serves_strangers: bool) -> Self {
        if serves_strangers {
            Self::Untested { ask_at: Time::ZERO, attempts: 0 }
        } else {
            Self::Closed
        }
    }

    pub fn role(self) -> Role {
        match self {
            Self::Closed | Self::Untested { .. } => Role::Leaf,
            Self::Reachable { .. } => Role::Reachable,
            Self::Relay { stripe } => Role::Relay { stripe },
        }
    }

    /// A node has connected that this one has not lately dialled.
    pub fn on_reached(&mut self, now: Time) {
        if let Self::Untested { .. } = self {
            *self = Self::Reachable { since: now };
        }
    }

    pub fn tend(&mut self, cx: &mut Cx, sources: &mut [Upstream]) {
        match self {
            Self::Untested { ask_at, attempts } if cx.now >= *ask_at => {
                let able = sources.iter_mut().filter(|it| it.offer().is_some());
                let Some(source) = able.choose(&mut cx.rng) else { return };
                source.send(Relay::WantDialBack.into());
                *attempts += 1;
                let doublings = attempts.saturating_sub(PROMPT_DIAL_BACKS).min(MAX_DOUBLINGS);
                *ask_at = cx.now + DIAL_BACK_GAP * (1 << doublings);
            }
            &mut Self::Reachable { since } => {
                // Followers that name the same entry points ask the same one, which then sees them all.
                let able = sources.iter().filter(|it| it.offer().is_some());
                let adviser = able.min_by_key(|it| (!it.is_named(), it.key));
                let advice =
                    adviser.and_then(|it| it.offer()?.scarce).map(|it| it % Stripes::COUNT);
                let lot = || cx.rng.random_range(0..Stripes::COUNT);
                if let Some(stripe) = advice.or_else(|| (cx.now - since > ADVICE_TIME).then(lot)) {
                    *self = Self::Relay { stripe };
                }
            }
            _ => {}
        }
    }
}
