# K4: a restored node never takes back bytes that it once deleted

**Who found it.** The tests of custody and of the store.

**How it showed.** Bytes expired, and were published and supplied again. A node with an old backup was ready without them.

**The cause.** A tombstone from the disk has no slot, and was taken to cover every term.

**The fix.** A tombstone covers only the slots whose claims this process has seen end.

**Tests.** `a_restored_disk_takes_back_bytes_that_it_once_deleted`.

**What it cost.** After a restart, a node may once more copy a block that it had deleted and that peers still owe.
