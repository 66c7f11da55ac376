# N-steady1: a younger get could lose its place before an older one

**Found** by running the tests on real nodes many times. `gets_that_are_kept_and_not_polled_give_up_their_places` hung in one
run of about 200, waiting for the oldest get to be refused.

**Cause.** A full table drops the gets that have not been polled for 4 s. It read the clock anew for each entry, in the order of
a hash map. So the oldest could be looked at just before its 4 s were up, and a younger one just after. That freed a place,
and nothing swept the table again.

**Fix.** One sweep reads the clock once (`Waiting::add`), so no get goes before an older one.

**Test.** The one that hung. It shows this only by chance, since the clock must pass a mark within one sweep.

**Cost.** None. No answer was wrong: a get that keeps its place just goes on waiting.
