# C493: a certified third root is listed late (open)

**Found by** the simulator's checker, once it judged slots with over two roots.

**How it showed.** In seed 227 of `swell search`, a proposer signs nine roots, and one is certified at 16.5 s. At 35.5 s a calm validator still lists the slot without it. Over two thirds of the stake hold the block. That was one seed of 600.

**Cause.** The validator has refused the header as an extra root, and takes it once a third of the stake lists it. Its routine comparison reads one peer in 1.5 s. It reads a quorum at once only for headers that it cannot judge, and only at their first voucher.

**A fix to try.** Read a quorum's lists whenever an extra root gains a voucher. A liar could then cause such a read every 1.5 s.

**Test.** None. Q4 finds it if its condition on `variants` in `crates/lab/src/check/replies.rs` is replaced by one on the certified root.
