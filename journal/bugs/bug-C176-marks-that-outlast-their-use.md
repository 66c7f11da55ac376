# C176: marks keep a key from slots that nobody has signed

**Found by** the test of the claims, before their release.

| how it showed | cause | fix |
|---|---|---|
| After twelve turns in false slots and a change of host, the key signed nothing for good | The voter merged the marks farthest from the false slots, and at last the two on both sides of the gap | It merges the pair whose gap is smallest for its distance |
| A crash, an emptied directory and one more restart lost a told slot. | Only the first process of an empty directory passed over the marks of its second guard file | The voter gives those marks to that process, whose heirs then have them |
| So did a loop of over 16 crashes | The mark's owner fell out of the disk's list of processes | An heir's first question takes the marks too |
| So did an outage of etcd after which the spare got the lease | The spare ignored the word of the process that stood by, or mixed it with the voters' guesses | That word is exact, and is kept apart |
| So did a clean move just after a restart | The stop gave up after 0.4 s, before its release had left | With told slots, a stop waits up to 3 s for its first answer |

**Test.** `tests/regressions/signing/test_lasting_marks.py`, and `crates/signing/tests/signer/claims.rs`.

**Cost.** With told slots, a node that is cut off takes 3 s to stop. A crash still loses the claimed slots with etcd, where a key keeps no second guard file, and with a restored or moved directory. We let such directories inherit too, and a backup of both files then signed a slot again.
