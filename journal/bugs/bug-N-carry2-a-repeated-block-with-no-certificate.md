# N-carry2: a block that was proposed again and again, and had no certificate, never reached those who were behind

**Who found it.** A tester, beside [N-hub2](bug-N-hub2-seeds-of-a-repeated-block-took-the-allowance.md).

**How it showed.** Two of four proposed the same 1 MB in each round of 0.5 s. The other two were behind, and did not get it in 35 s.

**The cause.** Those who are behind take no seeds and sign nothing, so the block never counted as spread. Askers wait for a second while seeds are left, and the next round began sooner.

**The fix.** Bytes also count as repeated once they have been proposed for 3 s under caps that leave no gap. Askers do not wait for the seeds of repeated bytes.

**Test.** `so_do_bytes_that_nobody_signs_for`, in `swarm/tests/publishing.rs`. At first it passed without the fix too, since no peer took seeds and the asker did not wait for an offer. Now it fails without it.

**What it cost.** Such a block has only k seeds, and askers can draw on its allowance before they have gone. The next round has a new one.
