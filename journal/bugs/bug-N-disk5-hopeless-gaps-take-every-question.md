# N-disk5: hundreds of blocks that nobody had kept a node unready for minutes

**Who found it.** A tester, in the attack on [L16](bug-L16-ready-before-custody-is-back.md)'s fix, which caused it.

**How it showed.** With 200 such blocks a node was ready after 15 s, and with 300 not after 150 s.

**The cause.** Gaps that had been given up were still asked about first, and took the whole budget of questions. And a gap was judged only while it was in view, which is for 6 s at a time.

**The fix.** Gaps about which every link has been asked in vain get only the questions that others leave. One that is stuck is judged to the end, in view or not.

**Test.** `hundreds_of_blocks_that_nobody_has_are_all_judged_soon`.

**What it cost.** Nothing. The wait still grows with their number, by about 6 s for each 128.
