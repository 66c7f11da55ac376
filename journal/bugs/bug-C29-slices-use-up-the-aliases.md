# C29: slices used up the aliases, and every node aborted

**Found by** the test of streams.

**How it showed.** Six validators streamed into the live slots of a chain that stood still. After about 65,500 slices all six aborted.

**Cause.** Each slice takes a 16-bit alias while its slot is live. Each stream had a limit, but their sum had none. Blobs of items, and a node's own blobs, had the same hole.

**Fix.** `Catalog::has_room_for_blob` admits every slice and blob of items. All proposers share 16,384, and beyond that each has an equal part of 8,192 more. So old blocks always find an alias. Bytes that find no room travel in their block.

**Tests.** `slices_of_many_proposers_leave_aliases_…` in `crates/live/src/catalog/tests.rs`.

**Cost.** At the limit, a stream's readers get its bytes with its block.
