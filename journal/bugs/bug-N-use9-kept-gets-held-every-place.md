# N-use9: 3,072 gets that were kept and not polled held up every other of an unannounced root

**Found by** a tester. It is what the fix of C20 had left.

**How it showed.** With 3,100 such gets, long past their timeouts, `verdict` did not bring a block that a peer held.

**Cause.** A place in the table of waiting clients was freed only when its future was dropped.

**Fix.** A get that is polled renews its search every second. A full table drops the roots for which none has in 4 s. Such a get gives a transient error if it is polled again.

**Test.** `gets_that_are_kept_and_not_polled_give_up_their_places` in `crates/node/tests/nodes/overload.rs`.

**Cost.** None.
