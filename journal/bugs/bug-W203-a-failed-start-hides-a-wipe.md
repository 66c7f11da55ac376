# W203: a failed start hides a wipe

**Found by** the test of the changes to signing.

**How it showed.** A block's two signers lost their disks, and its proposer was down. Their first start failed, since the port was taken. After the second, every running node listed the slot as empty, and called the header missing. `2e02cc78` does the same.

**Cause.** `Builder::start` writes the identity before it binds. `Store::was_used` is then true, so custody does not count the disk as emptied.

**Fix.** A directory with no custody, no note of slots and no reservation counts as unused.

**Test.** `a_directory_that_was_only_opened_…` in `crates/lab/tests/storage/witness.rs`, and its script.

**Cost.** None.
