# N-keep17: a follower of a joiner hardly filled its gaps

**Who found it.** A tester.

**How it showed.** A follower's only upstream had the headers of 60 retained blocks from before it joined, and none of the blocks. After 40 s the follower had 10, and had raised `missing` for 8.

**The cause.** It asked for four gaps at once. The upstream announced all, but began a search for only one, as it does in each quarter of a second. The others were not asked for again until they were given up, after 15 s.

**The fix.** A gap of which nothing has come for 2 s is asked for again, one at each housekeeping. All 60 then came in 35 s, with no `missing`.

**Test.** `a_gap_of_which_nothing_comes_is_asked_for_again_before_it_is_given_up`, in `follower/tests.rs`.

**What it cost.** Up to two more questions a second to each upstream.
