# X17: no liar spoke of grants, turns or past sets

**Found by** comparing the wire's messages with those that the random liar and the fuzzer send.

**How it showed.** It did not: the messages of wire version 4 had met only liars that were written for one bug each.

**Cause.** The liar lists its messages by hand, and the fuzzer reached new ones only by editing bytes.

**Fix.** The liar also sends claims, terms, releases, passed turns, notes on sets, coverage and letters. The fuzzer builds a control message of any kind from keys, roots, headers and slots.

**Test.** `tests/run --bug X17`, with slots by the clock. It found no abort, wrong answer or ban of an honest peer.
The liar did delay a restarted node's readiness by up to 47 s, which is within the minute that a slow lister is given.

**Cost.** Nothing in the product.
