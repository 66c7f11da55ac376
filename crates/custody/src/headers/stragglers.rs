//! Tells followers and peers of a header that has come shortly before its slot expires, as after its proposer was cut off.
//!
//! Such a header is too old for the live path. Routine comparisons take seconds for each hop, so its holders may have
//! stopped listing it by then, and the others would never hear of a certified block.

use rand::seq::IndexedRandom;
use swell_types::Header;
use swell_types::wire::repair::Repair;

use crate::catch_up::Attendance;
use crate::cx::{Cx, PRICE_PER_TICK};
use crate::links;

/// Each validator that accepts one tells so many others, so it reaches all of a large set too.
const FANOUT: usize = 16;

/// Passes on a header that has just been accepted, if it is a straggler. Those that this node reads as it catches up are none.
pub fn pass_on(cx: &mut Cx, attendance: &Attendance, header: Header) {
    let calendar = cx.members.calendar();
    if header.slot < calendar.before(cx.members.slot(), calendar.retained() / 2)
        && (attendance.has_run_for(header.slot) || attendance.has_listed)
        && !attendance.was_absent(header.slot)
    {
        let linked = cx.links.all.iter().filter(|it| it.is_live).map(|it| it.peer);
        let (mut told, others): (Vec<_>, Vec<_>) = linked.partition(|&it| links::is_follower(it));
        if !cx.is_follower() {
            told.extend(others.choose_multiple(cx.rng, FANOUT));
        }
        for peer in told {
            // The peer reads the list after the first, and so gets those that would pass its limit on messages.
            if cx.budget(peer) > PRICE_PER_TICK / 2 {
                cx.send(peer, Repair::Straggler { header: Box::new(header) });
            }
        }
    }
}
