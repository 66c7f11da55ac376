# N-sign2: a lost answer to a search counted as the peer's word that it lacks the block

**Found by** reading the code.

**How it showed** (scripted). A node had deleted a block that was then published again. Its peers' answers to Find were lost while their acknowledgements arrived, and it said *expired*.

**Cause.** A peer sends nothing for a root that it lacks. So any packet after the question, and 150 ms, counted as that.

**Fix.** Where *expired* depends on it, Find is followed by Confirm. Messages keep their order, so Confirmed comes behind any answer, and only that counts. Each link begins with Recent, to say that it knows these.
A peer of which no message has come does not count.

**Tests:** `swarm/tests/silence.rs`.

**Cost.** Two messages of 36 bytes on each link for such a root, and 4 bytes as a link begins. Peers of `1192605` cannot confirm, and are judged as before.
