# N-again10: custody was deleted before its header's trace was written

**Who found it.** A tester. It reproduced on `1192605`, which has no traces.

**How it showed.** With told slots, the peers' chains ran on by a retention within a second, and the peers were stopped. The proposer lost its disk, all
replayed, and it got a second root certified for its slot, though every peer had signed for the first and had its disk.

**The cause.** A header's trace stays unsaved while custody has the header, and that was looked at only once a second. Deletion did not wait for it.

**The fix.** Before custody expires or is discarded, the driver gives the store the traces if the disk's may lack a header of those slots. The store writes
and syncs them after it has chosen the files to delete, and before it deletes one. The simulator's driver does not do this yet.

**Test.** `a_header_is_in_the_traces_on_disk_before_its_custody_is_deleted`, in `crates/node/tests/nodes/chain.rs`.

**What it cost.** One more synced write before such a deletion. If that write fails the files still go, since a full disk needs their room, and it is tried
again every second. A stop before it succeeds still loses the trace, which is a case of [W2](bug-W2-signing-twice-after-a-lost-disk.md).
