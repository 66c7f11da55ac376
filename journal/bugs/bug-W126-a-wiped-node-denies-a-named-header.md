# W126: a wiped node denies a named header

**Found by** the random histories.

**How it showed.** After over a third of the stake had lost their disks, a wiped node said 404 of a certified block whose proposer it was not told.

**Cause.** A validator on a restored disk counted among those that cannot have signed a receipt. So a quorum ruled out a header that its last signers still listed.

**Fix.** Each list says from which slot its sender's process alone has signed receipts. Once a validator besides the proposer lists a header, only those senders count against it.

**Test.** Its script, and `restored_signers_do_not_rule_out_a_header_that_another_signer_lists`. The cause was found by reading: history 9, which had shown it, was clean in 24 replays of the unfixed program. CI no longer excuses it.

**Cost.** If a few validators enter a round, and over a third then restart, nodes that were not told its proposer answer its list with 503.
