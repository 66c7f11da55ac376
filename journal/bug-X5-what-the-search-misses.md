# X5: the search fails some seeds, and cannot see some bugs

**How it showed.** At 702784d, 48 of 47,385 fresh seeds broke a promise. The small seeds have 40 validators at most, the fuzzer checks no progress, and the lab's power cuts avoid the real write path.

**Cause.** Most of those seeds were M3, T1 to T4, or errors of the checker (X4).

**Fix, in part.** With those mended, 11 of the 48 seeds still failed. Of 2,076 fresh ones 3 failed: two were N-sync4, and in one a wiped node of four gave up its turn, as W2 has it do.
The fuzzer has learnt rounds, stand-ins and larger blocks, and `scripts/power-cuts/run` cuts power under the real write path.

**Still open.** Most remaining seeds have not been traced. The search does not draw lone holders above 64 links. The fuzzer now [checks progress](bug-N-bounds5-an-expired-record-hides-its-block.md) at the end of each run.

`X5-a-block-that-never-leaves-among-four` has been traced, and the seeder has no part in it. Its proposer restarts in the slot before its turn, while a validator with 60% of the stake is down. It cannot tell its disk from a backup,
so it withholds that slot, which is [the cost of W2](bug-W2-signing-twice-after-a-lost-disk.md). `702784d` signed it. To sign here is to sign twice after a rollback, so this cannot be mended.

**Test.** One of the cases is in `scenarios/known-issues`, as `X5-*.toml`.

**Cost.** None.
