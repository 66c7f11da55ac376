# W187: after the upgrade, replaced disks deny a named proposer's block

**Found by** the test of the operator's procedures.

**How it showed.** The chain named its proposers. Under `2e02cc78`, three of four validators drained and replaced their disks. After the upgrade they held a certified block, but listed its slot as empty and called its header *missing*. `2e02cc78` gives the same answers at those nodes. It did not show with two replaced disks, or from format 3.

**Cause.** `format4::claim` reads every copy as not accepted, and `Keeper::judge_copies` accepts it only if the slot's proposer is known. The copies are listed as unvouched, so the header is ruled out.

**Why it stayed open.** Format 4 does not store on whose word a block was copied. The same three disks result if the proposer is a liar that was never named, and has listed its own header to each. Accepting the copies would then list a block that the slot never had.
"Ask again" would be right in both histories, but needs a third state for a copy, on disk and in the lists. That was not built.

The script needs `2e02cc78` as `$SWELL_FORMAT_4`.

**Test.** `tests/bugs/run W187`.

**How it ended.** [A negative answer is now about the node that gives it](../answers-about-this-node.md), so the answer in question is either true or no longer given.
