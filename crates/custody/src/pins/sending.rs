//! Decides which of the ledger's pins get records, and when the [`Outbox`] sends them.

use std::cmp::Reverse;
use std::time::Duration;

use rand::seq::IndexedRandom;
use swell_codec::Root;
use swell_types::seam::Command;
use swell_types::{ClaimKey, PeerId, quorum};

use super::outbox::{Fanout, Outbox};
use super::record::own_record;
use crate::cx::{Cx, LINGER, PRICE_PER_TICK};
use crate::holdings::Holdings;
use crate::ledger::{Entry, Left, PINS, Retention};

/// So many keepers stay linked at all times, so that a new pin's record leaves at once.
const STANDING_KEEPERS: usize = 3;
const KEEPER_DIALS_PER_TICK: usize = 4;
/// A keeper that lags gets so many messages in a tick.
const MESSAGES_PER_TICK: usize = 8;
/// A keeper's link stays for this long after a record, since more tend to follow.
const KEEPER_LINGER: Duration = Duration::from_secs(10);

/// True if a root was pinned while a header of it was live.
fn is_pinned_live(entry: &Entry, retention: &Retention) -> bool {
    let pinned =
        entry.lease(ClaimKey::Pinned).map(|it| it.claim.slot().unwrap_or(retention.slot()));
    let live = pinned.map(|slot| retention.calendar().live(slot));
    live.zip(entry.latest_slot()).is_some_and(|(live, published)| live.contains(&published))
}

impl Outbox {
    /// Has the keepers told of a root's pin, if it has one. A block that was only offered has none yet.
    pub fn record_pin(&mut self, cx: &Cx, holdings: &Holdings, root: Root) {
        let Some(entry) = holdings.ledger.get(root).filter(|entry| !entry.is_bare()) else {
            return;
        };
        let reach = match PINS.map(|key| entry.lease(key).is_some()) {
            [false, false, false] => return,
            [false, false, true] => Fanout::Few,
            [true, false, _] if is_pinned_live(entry, &holdings.ledger.retention) => Fanout::Few,
            _ => Fanout::All,
        };
        // A follower has given no receipt for a block that it has only fetched, and its upstreams list published ones.
        if reach == Fanout::All || !cx.is_follower() {
            self.push(cx.now, root, reach);
        }
    }

    /// Records the pins that were on the disk. That waits for the keepers' lists, since the disk may be old.
    pub fn record_restored_pins(&mut self, cx: &mut Cx, holdings: &Holdings) {
        let roots = holdings.ledger.pins().items(0).map(|place| place.root);
        for root in Vec::from_iter(roots.filter(|&root| !self.contains(root))) {
            self.record_pin(cx, holdings, root);
        }
        self.send_new_records(cx, holdings);
        self.hold_readiness(cx.now);
        self.settle(cx);
    }

    /// Sends records without waiting for the tick. In a burst of supplies the keepers take turns.
    pub fn send_new_records(&mut self, cx: &mut Cx, holdings: &Holdings) {
        let mut linked = Vec::from_iter(self.lagging().filter(|&peer| cx.is_live(peer)));
        linked.sort_by_key(|&peer| Reverse(cx.budget(peer)));
        let enough = self.current_keepers().count() / 2 + 1;
        let at_once = if linked.len() >= enough { enough } else { 1 };
        for (nth, peer) in linked.into_iter().enumerate() {
            if nth < at_once || cx.budget(peer) > PRICE_PER_TICK / 2 {
                self.send_records(cx, holdings, peer);
            }
        }
    }

    pub fn send_records(&mut self, cx: &mut Cx, holdings: &Holdings, peer: PeerId) {
        let (now, config, ledger) = (cx.now, cx.config, &holdings.ledger);
        let told = holdings.reached.slot().max(cx.frontier());
        let record_of = |root| {
            let entry = ledger.get(root)?;
            let (retention, term) = (&ledger.retention, entry.pin_term(now, &ledger.retention)?);
            let left = Left::of(term);
            let slot = term.slot.or(Some(entry.pin_floor()).filter(|&floor| floor > told));
            let term = retention.stated(slot, retention.extra_slots(left), left.time);
            Some(own_record(config, entry.commitment, term))
        };
        let messages = if cx.links.is_capped { 1 } else { MESSAGES_PER_TICK };
        self.flush(cx, (peer, messages), record_of);
    }

    pub fn on_tick(&mut self, cx: &mut Cx, holdings: &Holdings) {
        self.audit(cx.now);
        self.settle(cx);
        if cx.is_follower() {
            // Its links stand whatever custody does.
            return self.send_new_records(cx, holdings);
        }
        let mut standing = Vec::from_iter(self.keepers().filter(|&peer| cx.is_live(peer)));
        standing.sort_by_key(|&peer| quorum::is_hub(cx.quorum.epoch(), peer));
        standing.truncate(STANDING_KEEPERS);
        standing.iter().for_each(|&peer| cx.command(Command::Keep(peer, LINGER)));
        let (linked, mut to_dial): (Vec<_>, Vec<_>) =
            self.lagging().partition(|&peer| cx.is_live(peer));
        for peer in linked {
            self.send_records(cx, holdings, peer);
            cx.command(Command::Keep(peer, KEEPER_LINGER));
        }
        if standing.len() < STANDING_KEEPERS {
            let unlinked = Vec::from_iter(self.keepers().filter(|&it| !cx.is_live(it)));
            to_dial.extend(unlinked.choose(cx.rng));
        }
        for &peer in
            to_dial.choose_multiple(cx.rng, cx.links.dial_budget.min(KEEPER_DIALS_PER_TICK))
        {
            cx.command(Command::Dial(peer, LINGER));
        }
    }

    /// A keeper has acknowledged the records up to a number.
    pub fn on_acknowledged(
        &mut self,
        cx: &mut Cx,
        holdings: &Holdings,
        peer: PeerId,
        session: u32,
        upto: u64,
    ) {
        self.on_kept(cx.now, peer, session, upto);
        self.settle(cx);
        if self.is_catching_up(peer) {
            self.send_records(cx, holdings, peer);
        }
    }
}
