# N-narrow2: a proposer is silent after a loss

**Who found it.** The test below, once changes elsewhere had shifted the simulator's draws.

**How it showed.** A block took 2.008 s. For 0.7 s its proposer sent no seed.

**Cause.** Seeds go on credit when the uplink has just carried other blocks. When those were lost the credit was taken back, and the block waited until its margin had grown by as much.

**Fix.** Once no seed is on its way, that debt is written off. The block takes 1.600 s.

**Test.** `links/high-estimate-and-two-blocks`, which failed before.

**Cost.** The allowance is spent sooner. The cap is enforced as before.
