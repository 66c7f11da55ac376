# M2: a root that one node has is not found

**How it showed.** Among 48 real validators, 17 of 48 clients waited over 12 s for a block that one linked node held.

**Cause.** Find went to eight random links, soon only every 4 s, with no memory of who had been asked. Strangers were dialled at random, four a second.

**Fix.** Both go in turn (`recovery/requests.rs`). A root goes round all links at up to 32 in 250 ms, before any wait grows. From 1.5 s on, a twentieth of the strangers are dialled in each 250 ms, those
longest ago first. If most contacts have asked for the same root, the holder's neighbours will find it, and one is dialled in a second. Both budgets are now for a time, and not for a pass of housekeeping.

**Tests.** `every_link_is_asked_for_a_root_…` and `every_stranger_is_dialled_within_nine_seconds_…`, which has 1,000 validators.

**On slow links** a tenth of the link reached under 200 strangers in 12 s on 10 Mbps, and dials to dead nodes filled the room that the search shared with the overlay. It now has three quarters of a link that no block needs,
and a room of its own (`a_slow_link_dials_a_thousand_…`). Among 1,000 with 30% down, ten askers on 10 Mbps each had an unannounced megabyte from one slow holder within 10.8 s (`tests/sim/scarce.rs`).

**Liars could call the search off,** by asking for the root too, since most contacts are picked for seeming near. Most of those that the deal or a lot picked must now agree (`contacts_that_were_picked_for_being_near_…`).

**Cost.** A node that alone asks for a root that nobody has dials every validator for 10.5 s, with up to three quarters of its link between blocks. A block that begins then meets the handshakes that are under way.

**Open.** After those 12 s, four strangers are dialled a second, so one that gets the block later is found late (`known_issue_m2_…`). Keeping the promise at every instant means dialling the whole roster every 8 s for as long as any client asks
for a root that does not exist: 650 kB/s among 1,000. That is far commoner than the fault, so it was not done. A block of a slot needs none of this, since its header spreads and all fetch their custody.

**Limits.** A handshake is counted as 6.5 kB, so in 9 s three quarters of 10 Mbps reach 1,300 validators. Where most live validators lie, they can still pass for most of the seekers.
All roots share 128 Finds a second, newest first.
