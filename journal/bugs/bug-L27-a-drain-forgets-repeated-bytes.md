# L27: a drain forgets a block whose bytes are published again

**Who found it.** The tests of custody, of several proposers and of the operator's procedures.

**How it showed.** After eight more headers of one root, a waiting drain said `safe_to_wipe`, and `/custody` listed no chunk.

**The cause.** The drain looked for its debt among the root's eight latest headers, and took none for an ended promise.

**The fix.** A debt [stores its term](../a-drains-debts.md) when it is added.

**Tests.** `later_headers_of_the_same_bytes_end_no_debt`.

**What it cost.** A term and a set of confirmers for each root, while the node drains.
