# N-trace1: a turn just after a restart waits for the absent stake (open)

**How it showed.** `faults/rolled-back-just-after-publishing` with seed 8109 broke P5c: a block took 5.4 s, where `702784d` took 0.09.

**Cause.** Its proposer came back in slot 2 with a disk that was rolled back, and its turn was slot 3, which can be signed during slot 2. A validator with most of the stake was cut off. So the rule of
[W2](bug-W2-signing-twice-after-a-lost-disk.md) withheld the slot until that one had answered, 4.8 s after the call. Nothing had been signed or acknowledged meanwhile, and all had the block 0.7 s later.
In `known-issues/X5-a-block-that-never-leaves-among-four` the absent one returns too late, and block 2 is never signed.

**Why it stays.** The proposer may have signed that slot before it stopped, and sent the block only to the absent validator, whose receipt is a certificate. A disk that was rolled back and the answers of the others would be the same.
So any rule that signs here signs twice there, which is worse. To dial again sooner could save at most 1.3 s of this seed, and nothing while the stake is away.

**Test.** `known-issues/N-trace1-a-turn-just-after-a-restart`, which `702784d` passes.
