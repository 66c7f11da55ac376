# N-store3: a stand-in hid a proposer's header that was on the disk

**How it showed.** By reading, and then on a real node. A block that had been saved under its proposer's header was supplied, under a stand-in of the same slot. If the node stopped just then, even cleanly, it came back with the stand-in alone.
So it did if the older file could be read only after the start. It then had no header for the root, gave no receipt for it, and showed its proposer nothing, without saying that it was unsure. A proposer that has lost its disk relies on that
to [sign no slot twice](bug-W2-signing-twice-after-a-lost-disk.md).

**Cause.** The proposer's header is saved again after such a supply, but not as part of it. Without that batch the store gave the header of the first that it had scanned, which is the newest. And a header that was read late never took a stand-in's place in the catalog.

**Fix.** The store prefers a signed header, and the catalog takes one that is read late as it takes a peer's. The block keeps the stand-in's lease.

**Tests.** `a_stand_in_hides_no_header_that_was_on_the_disk_before_it` and `a_header_that_is_read_late_takes_the_place_of_a_stand_in_…`.

**Cost.** A check of a signature or two at the start, for each block that has two headers. The format is the same.
