# W203: a failed start hides a wipe (open)

**Found by** the test of the changes to signing.

**How it showed.** A block's two signers lost their disks, and its proposer was down. Their first start failed, since the port was taken. After the second, every running node listed the slot as empty, and called the header missing. `2e02cc78` does the same.

**Cause.** `Builder::start` writes the identity before it binds. `Store::was_used` is then true, so custody does not count the disk as emptied.

**Test.** `tests/bugs/run W203`.
