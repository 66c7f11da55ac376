# N-run7: peers whose chains had stopped ended a survey

**Who found it.** Reading the code, and then a tester.

**How it showed.** The chains of three validators of ten stood still. An emptied node was ready without 5 to 14 blocks that the other six held.

**The cause.** Any three peers could answer for a span of heights, even if they had never reached it.

**The fix.** Peers [list what they owe](bug-L16-ready-before-custody-is-back.md), and every link is asked.

**Test.** `peers_whose_chains_have_stopped_do_not_answer_for_later_slots`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing more.
