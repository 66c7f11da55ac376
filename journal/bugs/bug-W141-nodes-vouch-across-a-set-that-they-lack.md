# W141: nodes vouch across a set that they lack

**Found by** the test of the fixes to sets and clients.

**How it showed.** A new follower of a wiped node called a true certificate forged, and denied its block.

**Cause.** Since the fix of W118, a peer's past sets were taken for all that there are.

**Fix.** A node also names the past sets that it knows it lacks.

**Tests.** Its script.

**Cost.** One short message on each link of such a node.
