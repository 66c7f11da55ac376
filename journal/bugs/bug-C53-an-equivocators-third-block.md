# C53: an equivocator's third block (open)

**Found by** the test of proofs.

**How it showed.** A proposer signed six roots in a slot. With no client asking, validators kept up to four of the blocks, where two are promised.

**Cause.** Each node takes its own first two roots, and then every root that over a third of the stake lists.

**Why it is open.** Two other promises need that: every node lists a certified block, and raises a verdict for it. A root that over a third holds is certified.
Signing receipts for one root only would allow two certified roots, but only while the proposer is the sole liar. With liars just under a third, one honest receipt completes a certificate, so each honest validator can certify another root.
No bound of two can hold together with those promises, and the product keeps those that protect a certified block.

**What was tried.** A validator took only the header of a further root, and raised `lagged` in place of its verdict, which the promise of events allows. It fetched the block for a client, or when somebody other than the proposer gathered its certificate.
The script still showed three and four blocks in each of four runs, and so did a test of custody alone. The path that still fetches them was not found, and the change was dropped. So the design is not ruled out.

**Test.** Its script, which is expected to fail.
