//! Pins the blocks that the chain supplies, within a bounded room.

use std::time::Duration;

use swell_codec::{Root, Verdict};
use swell_types::{Claim, ClaimKey, FollowerId, PeerId, Slot, Timing};

use super::Pins;
use super::dating::LAST_SLOT;
use super::outbox::Held;
use crate::chain::{is_admitted_for, slot_by_clock};
use crate::cx::Cx;
use crate::holdings::{Holdings, MAX_SUPPLIED, Supply, supplied_room};
use crate::{Output, SupplyError};

impl Pins {
    /// Pins a block. If peers have wanted it, it counts against the peers' room, and is
    /// lent to them if it is not kept. A supply that is refused comes back with the reason.
    pub fn supply(
        &mut self,
        cx: &mut Cx,
        holdings: &mut Holdings,
        supply: Supply,
    ) -> Result<(), (Supply, SupplyError)> {
        let root = supply.block.commitment().root();
        let slot =
            holdings.ledger.get(root).and_then(|entry| entry.header(cx.members)).map(|it| it.slot);
        let takes_room = slot.is_none_or(|slot| !cx.members.live_slots().contains(&slot));
        let is_new = takes_room && !self.supplied.contains_key(&root);
        // A chain that lags may have to supply its own slot's blocks before it comes to the next set.
        let pinned_in = supply.slot.max(if takes_room { cx.frontier() } else { cx.members.slot() });
        if cx.is_draining {
            Err((supply, SupplyError::Draining))
        } else if let Err(error) = self.admission.check(cx, pinned_in)
            && supply.askers.is_empty()
        {
            Err((supply, error))
        } else if is_new && !self.has_room(cx, holdings, &supply.askers) {
            Err((supply, SupplyError::NoRoom))
        } else {
            self.supplied.extend(takes_room.then_some((root, cx.members.slot())));
            let pin = self.new_pin(cx, holdings, root, supply.slot);
            holdings.save_supply(cx, supply, pin);
            Ok(())
        }
    }

    /// Blocks that peers want may take half of the room, and those that only followers want a quarter.
    /// Pins whose slots have expired before their time have as much room again, or more if they are small.
    pub fn has_room(&self, cx: &Cx, holdings: &Holdings, askers: &[PeerId]) -> bool {
        let divisor = match askers {
            [] => 1,
            _ if askers.iter().all(|&peer| FollowerId::of(peer).is_some()) => 4,
            _ => 2,
        };
        let (room, count) = (supplied_room(cx) / divisor, self.supplied.len() as u64);
        if count < room {
            return true;
        }
        let retention = &holdings.ledger.retention;
        let retained = retention.oldest()..retention.first_false_slot().unwrap_or(Slot::MAX);
        let (mut expired, mut bytes) = (0, 0);
        for (&root, slot) in &self.supplied {
            expired += u64::from(!retained.contains(slot));
            bytes += holdings.ledger.get(root).map_or(0, |it| it.commitment.layout().block_bytes());
        }
        let are_small = bytes < room.saturating_mul(cx.config.max_block_bytes);
        count - expired < room
            && (count < 2 * room || (are_small && count < MAX_SUPPLIED / divisor))
    }

    /// The claim of a block that is supplied now, in the `named` slot or a later one.
    fn new_pin(&self, cx: &Cx, holdings: &Holdings, root: Root, named: Slot) -> Claim {
        let slot = slot_by_clock(cx);
        let floor = slot.unwrap_or(holdings.reached.highest().max(named.min(LAST_SLOT)));
        let mut pin = Claim::Pinned { slot, floor, takes_room: self.supplied.contains_key(&root) };
        let earlier = holdings.ledger.get(root).and_then(|entry| entry.lease(ClaimKey::Pinned));
        pin.raise_to(earlier.map_or(0, |lease| lease.floor));
        pin
    }

    /// Gives the block's verdict. The supply itself is answered once keepers have its record.
    pub fn on_supply_synced(&mut self, cx: &mut Cx, holdings: &mut Holdings, supply: Supply) {
        let root = supply.block.commitment().root();

        // Only a block that was published here takes no time.
        let timing = Timing { verdict: Duration::from_micros(1), ..Timing::default() };
        holdings.give_verdict(cx, root, &Verdict::Available(supply.block.clone()), timing);
        holdings.review(cx, root);

        let result = if cx.is_draining { Err(SupplyError::Draining) } else { Ok(()) };
        cx.outputs.push_back(Output::Supplied(root, result));
        let header = holdings.ledger.get(root).and_then(|entry| entry.header(cx.members));
        let is_own_block = header.is_some_and(|header| header.proposer == cx.members.key());
        // Validators will not admit a leaver that serves its followers.
        let needs_no_keeper =
            !cx.is_follower() && !is_admitted_for(cx, cx.frontier()) && !supply.askers.is_empty();
        self.outbox.hold_supply(root, Held { since: cx.now, is_own_block, needs_no_keeper });
        self.outbox.settle(cx);
    }
}
