# W206: a deposed node certifies a block that its spare denies

**Found by** the test of the late fixes.

**How it showed.** A validator with 35% of the stake was cut off with the proposer, and its spare took over on the other side. After 15 s the old node still gave a receipt, so the block was certified. Every ready node on the other side listed its slot as empty.

**Cause.** `Signer::awaits_key` withholds only a successor's receipts. A node that was active goes on giving them after its grants have lapsed, so one key counts on both sides. It is W197 with the twins changed over.

**Test.** `tests/run --bug W206`.

**Why it stayed open.** It was found too late for a tested change. A process that needs votes should give receipts only while it has them, on links that have just been heard.

**How it ended.** [A negative answer is now about the node that gives it](../answers-about-this-node.md), so the answer in question is either true or no longer given.
