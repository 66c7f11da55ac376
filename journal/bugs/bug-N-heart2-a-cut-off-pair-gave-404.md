# N-heart2: a pair that was cut off gave 404 for certified headers

**Who found it.** A tester, at the same time as another found [N-port1](bug-N-port1-two-that-are-cut-off-together.md).

**How it showed.** Two of seven validators were cut off together, and stayed ready. They gave 404 for 186 of 204 certified headers a second after the cut, and for some for 20 s.

**The cause and the fix** are N-port1's: one link hid the cut, which is now judged by stake. The same run then gave 503 until each header had come.

**Test.** `nor_does_one_that_is_cut_off_together_with_others`, in `swarm/tests/debts.rs`.
