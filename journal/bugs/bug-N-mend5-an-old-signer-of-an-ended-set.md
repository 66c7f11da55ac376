# N-mend5: a signer of `1192605` whose set had ended made a false certificate

**Found by** a tester.

**How it showed.** A proposer lacked a set of one slot, and had the next. Its signers had gone on to that. Four named the lacked set, and did not count. The fifth ran `1192605` and had 36% of the old stake, and 1 of 1,006 of the true one.

**Cause.** That release lists no set that has ended, and names none. Its silence was taken for agreement.

**Fix.** Such a receipt waits until the other contacts have signed, or for 3 s. It then counts only if no peer has named or listed a set for the slot that the proposer lacks. What each peer has listed is kept, since it may have come before the block.

**Test.** `signers_that_do_not_name_an_ended_set_count_unless_…`, in `swarm/tests/names.rs`.

**Cost.** During an upgrade, a block whose set ends before its receipts come can take 3 s to be certified. If it needs old signers, a liar can then keep it from that.

**What is left.** If old signers alone know of the set, and the proposer never heard them list it, it sees just what it would with no such set. Test: `known_issue_w1_old_signers_…`.
