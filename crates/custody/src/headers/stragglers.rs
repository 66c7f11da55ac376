//! Tells followers of a header that has come shortly before its slot expires, as after its proposer was cut off.
//!
//! Such a header is too old for the live path. Routine comparisons take seconds for each hop, so its upstream may have
//! stopped listing it by then, and the follower would never hear of a certified block.

use swell_types::Header;
use swell_types::wire::repair::Repair;

use crate::catch_up::Attendance;
use crate::cx::{Cx, PRICE_PER_TICK};
use crate::links;

/// Passes on a header that has just been accepted, if it is a straggler. Those that this node reads as it catches up are none.
pub fn tell_followers(cx: &mut Cx, attendance: &Attendance, header: Header) {
    let calendar = cx.members.calendar();
    if header.slot < calendar.before(cx.members.slot(), calendar.retained() / 2)
        && (attendance.has_run_for(header.slot) || attendance.has_listed)
        && !attendance.was_absent(header.slot)
    {
        let linked = cx.links.all.iter().filter(|it| it.is_live && links::is_follower(it.peer));
        for follower in Vec::from_iter(linked.map(|it| it.peer)) {
            // The follower reads the list after the first, and so gets those that would pass its limit on messages.
            if cx.budget(follower) > PRICE_PER_TICK / 2 {
                cx.send(follower, Repair::Straggler { header: Box::new(header) });
            }
        }
    }
}
