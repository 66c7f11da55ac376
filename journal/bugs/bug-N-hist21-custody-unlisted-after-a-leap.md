# N-hist21: custody that had just been confirmed was not listed after a leap

**Who found it.** A random history (160182, with `--strict`). A tester found it too, as N-marrow1.

**How it showed.** A validator's slot leapt by over a retention while a get waited. It then raised `custody` for the block, but `/custody` listed nothing and a chunk gave 404, until the next slot or for a second.
With a fetch over a slow link, and a leap in the middle of it, that showed for most blocks. It does not show at `1192605`.

**The cause.** The store hides expired slots, but for the blocks that it was last told to spare, which are those with leases. A block that is only awaited outlasts its slot too, and gets its lease later.
So it was saved under a slot that the store was hiding. It was on the disk all the while, and no pruning could take it: each comes with a new list.

**The fix.** The store spares what it saves under an expired slot, until it is given the next list. It did so already for what it finds on the disk.

**Test.** `a_block_that_is_saved_after_its_slot_has_expired_is_served_until_the_next_expiry`, in the lab's `tests/storage/custody.rs`.

**What it cost.** A save that an expiry overtakes keeps its file for longer. If a later block is saved in that file, a restart can find the old one again, as in L8.
