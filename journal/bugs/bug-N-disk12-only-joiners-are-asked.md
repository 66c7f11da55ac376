# N-disk12: joiners that knew nothing of the old set ended the survey

**Who found it.** A tester, in the attack on [L16](bug-L16-ready-before-custody-is-back.md)'s fix.

**How it showed.** Three of four validators were replaced on a chain with rounds. A rolling restart with empty directories then lost all 19 blocks of the old set.

**The cause.** A node asked only its links, which are to the current set, and the joiners had not been named the old rounds.

**The fix.** Only answers from a span's own set count, if any of it is linked. If none is, its validators are dialled, and the survey waits 5 s for one.

**Test.** `so_they_are_for_headers_if_only_joiners_are_linked`.

**What it cost.** While a retained set has no validator that can be reached, a start is ready 5 s later.
