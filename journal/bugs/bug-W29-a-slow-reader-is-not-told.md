# W29: a slow reader loses events and is not told

**Who found it.** A tester.

**How it showed.** The Go client, with a handler that took 30 ms, lost 600 of 1,500 `available` events, with no `lagged` and no error.

**The cause.** A socket that takes nothing for 10 s is closed, and a slow reader's buffers drain in larger steps than that. Its `lagged` was never written, and `Follow` dialled again in silence. It also dropped long lines and the field `valid`. The Python client's stream just ended.

**The fix.** A stream has a small buffer in the kernel. When it is cut off that grows, so there is room for the rest and a last `lagged`. `Follow` gives `lagged` whenever it has opened a new stream, and the Python client raises an error at the end.

**Tests.** `a_stream_of_events_that_is_cut_off_ends_with_lagged`, `the_python_client_says_when_its_stream_of_events_ends`, and `TestFollowGivesWholeEventsAndSaysWhereSomeMayBeLost`.

**What it cost.** A reader can fall about 300 kB less far behind before it misses events.
