# L52: replaced disks lose a block of a named proposer

**Who found it.** The test of the fixes to expiry.

**How it showed.** With stakes of 30, 45 and 25, and the last offline, disks were replaced one at a time. The second node was ready without a certified block, and the third replacement lost it.

**The cause.** The fix of C44 left a copy out of the list unless its header was accepted. The next emptied node heard of no holder.

**The fix.** Such a copy is listed with a mark. A marked listing counts towards keeping the block, and never towards accepting its header.

**Tests.** `replaced_disks_keep_a_block_whose_header_too_few_vouch_for`.

**What it cost.** Wire 4 gains the mark. A block that is kept on a liar's word can reach more nodes, within the same bounded room.
