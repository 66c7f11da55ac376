# C24: on a slow disk a node does not stop

**Who found it.** A tester.

**How it showed.** With syncs of 1 s a node took minutes to obey SIGTERM, and ignored further signals. With reads of 100 ms it never ended while a client read chunks.

**The cause.** A stop waited until nobody used the store. The workers first went through their whole queues, the handle let new reads begin all the while, and the program heeded no signal during that wait.

**The fix.** The handle begins no work on the store once the node is stopping. Workers drop what is still queued after a second; none of that has been confirmed to anybody. A thread that shares nothing with the rest ends the program 7 s after the first signal, or half a second after the second. To end then is a crash like any other, which the store survives.

**Tests.** `a_node_that_is_stopping_begins_no_further_read`, `a_crew_that_is_dropped_does_not_work_through_the_backlog_of_a_slow_disk`, and `a_stop_ends_though_the_disk_hangs`.

**What it cost.** A node that stops with a backlog of saves fetches those blocks again when it starts.
