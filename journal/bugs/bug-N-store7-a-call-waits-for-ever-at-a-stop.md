# N-store7: a call that was made as the node stopped could wait for ever

**How it showed.** By reading, and then in a test that puts questions to the network thread's queue while that is dropped. It hung one within a tenth of a second, four times of four.

**Cause.** A sender first takes a place in the queue, and then fills it. If the queue is dropped in between, the errand stays in it for as long as any handle lives, and its caller gets neither an answer nor `Stopped`.

**Fix.** A call also ends when the queue has closed.

**Test.** `no_question_that_is_put_as_the_node_stops_waits_for_ever`. It needs two cores to fail without the fix.

**Cost.** None.
