# M2: a root that one node has is not found

**How it showed.** Among 48 real validators, 17 of 48 clients waited over 12 s for a block that one linked node held.

**Cause.** Find went to eight random links, soon only every 4 s, with no memory of who had been asked. Strangers were dialled at random, four a second.

**Fix.** Both go in turn (`recovery/requests.rs`). A root goes round all links at up to 32 in 250 ms, before any wait grows. From 1.5 s on, a twentieth of the strangers are dialled in each 250 ms, those
longest ago first. If most contacts have asked for the same root, the holder's neighbours will find it, and one is dialled in a second. Both budgets are now for a time, and not for a pass of housekeeping.

**Tests.** `every_link_is_asked_for_a_root_…` and `every_stranger_is_dialled_within_nine_seconds_…`, which has 1,000 validators.

**On slow links** a tenth of the link reached under 200 strangers in 12 s on 10 Mbps, and dials to dead nodes filled the room that the search shared with the overlay. It now has three quarters of a link that no block needs,
and a room of its own (`a_slow_link_dials_a_thousand_…`). Among 1,000 with 30% down, ten askers on 10 Mbps each had an unannounced megabyte from one slow holder within 10.8 s (`tests/sim/scarce.rs`).

**Liars could call the search off,** by asking for the root too, since most contacts are picked for seeming near. Most of those that the deal or a lot picked must now agree (`contacts_that_were_picked_for_being_near_…`).

**The search ended after 12 s.** Four strangers were then dialled a second, so one that got the block later was found after up to 200 s. It now goes on for as long as a client waits (`a_stranger_that_gets_the_block_late_…`).
One key could also [keep it from beginning](bug-N-fetch5-new-links-hide-holders.md).

**Cost.** A node that alone asks for a root that nobody has dials every validator again and again, until its client gives up: about 1 MB/s among 1,000, and at most three quarters of its link between blocks.
A block that begins then meets the handshakes that are under way.

**Open.** A handshake is counted as 6.5 kB, so in 9 s three quarters of 10 Mbps reach 1,300 validators, and no order of dials finds one holder among more. While live blocks flow the search has a tenth, which reaches 190 in 12 s
(`known_issue_m2_…`). The 800 strangers of 1,000 validators would take 46% of that link, and a block at the deadline's pace needs over 80%, so one of the two must be late.

By reading, liars that have the block can send an eighth of it in each 0.6 s and stop short, which puts the search off until 8.4 s. Searching beside every fetch that gains would cost each long catch-up three quarters of its link.
Where most live validators lie, they can still pass for most of the seekers. All roots share 128 Finds a second, newest first.

**A second reader** had 400 of 1,000 validators search for a root that nobody has, which is too few to call the search off. A live block of 2 MB still reached all within 1.72 s, and within 1.76 s when the searchers had 100 Mbps
and a quarter of the network 12.5 (simulated, one seed each). A follower can start a validator's search only for a root that has a header, and for 3 s at a time.
