# N-tool12: a key stayed new in a folder that could not be written

**Who found it.** A tester.

**How it showed.** Two validators ran with their keys' folders read-only, so `key.unused` stayed. Each was later started on an empty directory with that folder writable, and was ready with none of 10 supplied blocks.

**The cause.** A node whose key seemed new took it that it could have lost nothing, and fetched no strays.

**The fix.** It takes them as a node does that a [snapshot](bug-N-list2-a-backup-restored-in-place.md) has put back to slot 0. A start that cannot delete the file warns of it.

**Test.** `a_node_that_takes_its_key_for_new_fetches_them_too`, in `swarm/tests/inventory.rs`.

**What it cost.** A founder that starts late copies what few of its peers were supplied with, once. So does a joiner, which is [N-fill6](bug-N-fill6-a-joiner-copies-what-was-supplied.md).

**What is left.** Such a start also signed with fewer peers, which is [N-sign6](bug-N-sign6-a-used-key-passed-for-new.md).
