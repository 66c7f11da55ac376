# Disk format 6: keep what may be owed, and stop guessing

Formats 3 and 4 stored no retention. Format 5 inferred it from the widths of their segments, in 106 lines of rules with 40 more around them. Each fix of that guess brought the next bug: L65, C129, W168, W155, C149, W204, C154 and L72. Three tests still failed, and no guess can pass them: a directory with three blocks in slots 1 to 3 is the same under 100 slots and under 20,000.

The guess had to be right in both directions, because one number decided two things. Too short, and confirmed blocks were deleted. Too long, and a drain waited for peers to promise a term that they refuse.

| option | an upgrade that lowers the retention | a drain after the upgrade | disk |
|---|---|---|---|
| the retention of the first start | loses every old block early (L65: 150 of 150) | ends | usual |
| infer it from the segments (format 5) | loses them if the directory is young, has large blocks or was restarted | can wait for 20,000 slots (C154) | usual |
| owe 20,000 slots | loses nothing | waits for 20,000 slots after every upgrade (C129) | one more retention |
| **keep for 20,000 slots, and owe the first start's retention** | loses nothing, unless every holder is also wiped | ends | one more retention |

The last row separates the two numbers. A claim that is *kept* is on the disk, listed by `/custody`, and served by root. One that is *owed* is also in the lists that peers compare, is repaired, and is handed over in a drain.
With 16 MB blocks the price is about 2 GB, for 33 hours of 6 s slots.

## Why the format changes

The property must outlast the old segment. A pin of format 3 has no slot, so the first start saves it again, and a compaction then deletes the old segment. Each claim therefore has one more byte, and a later claim with the same key inherits it.

We considered never compacting old segments, which needs no new byte. But an idle chain publishes the same root for ever, and its chunks would keep one old segment for ever.

## What we kept

We first meant to delete the mark of the first start's retention too. But that start signs receipts for old blocks, so a second start with a lower retention would hand them over for less than this release had confirmed. The mark is no guess about the past, and it stays.

A mark that format 5 has guessed cannot be told from a true one, and its node has told peers those terms. So it is honoured, and such a node's drain can still wait. Claims that format 5 has saved again count as old while their old segment exists, and from then on by the new byte.

## What else had to follow

- Old pins would have filled the room for supplies for 20,000 slots, so they take none. `old_supplies_leave_new_ones_their_room` shows it.
- A raised retention no longer marks earlier slots as deleted. Their lists are empty, which says only that this node has no header.
- The checker of random histories demanded an empty disk after a quiet spell. After an upgrade it now allows as many blocks as existed then.

## Tests

On real processes, `tests/regressions/upgrade/test_old_retention.py` upgrades from each format with three blocks and a supply, and lowers the retention from 1,000 to 100. Under format 5 the cases from formats 3 and 4 failed, and so did the drain. All pass now.
`crates/lab/tests/storage/migration.rs` cuts the power twice at every step, on directories that the earlier releases wrote. One of them is of format 4, migrated by format 5.
