# N-hist6: a node waited a minute for a lister that could never link again

**Who found it.** A random history (120093).

**How it showed.** An emptied node had one block to fetch, and was not ready for 60 s.

**The cause.** It gives a lister that has gone the time for a restart. This one's last set had expired meanwhile, so neither could let the other in.

**The fix.** Only a peer that is in some set is waited for, for a block or for the rest of its list. The block is still sought.

**Test.** `one_whose_last_set_has_expired_is_not_waited_for`, in `swarm/tests/pace.rs`.

**What it cost.** Nothing.
