# N-ops5: after going back to `702784d`, a damaged set hides all later ones (open)

**Found by** a tester.

**How it showed.** A set was damaged, and the chain gave later ones without giving it again. After going back, the node went by the roster's first set. The later files were intact.

**Cause.** `702784d` reads no set after one that is damaged. The empty file that `1192605` left in such a set's place had the same effect.

**What was done.** That empty file is no longer written, but the damaged one stays, and the early release stops at it as it would had it met the damage itself. Giving the set again mends it.

**What is left to try.** Deleting the damaged file would show the later sets to `702784d`, but hide the gap from it and from `1192605`, which would then sign by the wrong set.
A mark of deletion would tell the latter, but two such marks put all sets between them in doubt. Deleting it once its slots are over has not been tried.

**Test.** `known_issue_n_ops5_…` in `crates/node/tests/nodes/sequence.rs`, which is expected to fail.
