# N-custody8: a deletion that waited for the disk took what a later jump had passed

**How it showed.** A real node with `retained_slots = 100` began a slot while a sync was under way, and was then told a slot far ahead. A restart in the right slot found no custody.

**Cause.** After a jump the files stay, so that a restart can undo it ([L8](bug-L8-a-fast-chain-shortens-custody.md), [N-custody5](bug-N-custody5-a-jump-keeps-all-later-files.md)).
Each deletion took the list of those slots when it was queued, but the first retained slot when it ran. One that was queued before the jump thus had the new limit and the old list.

**Fix.** The store keeps the list beside that limit, and is given it first (`Store::keep_files`).

**Test.** `a_deletion_that_waits_for_the_disk_…` in `crates/node/tests/nodes/overload.rs`.

**Cost.** None.
