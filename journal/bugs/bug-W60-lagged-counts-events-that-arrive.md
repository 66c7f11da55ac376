# W60: `lagged` counts as lost events that then arrive

**How it showed.** The test of the clients found it. A reader that paused for 25 s was told of 690 lost events, and got them all.

**Cause.** The last `lagged` of a closed stream counts the unread events, and `follow` goes on from before them.

**Fix.** Both clients drop a `lagged` that does not move their place. A real loss always moves it.

**Test.** `clients/go/faults_test.go` and `clients/python/tests/test_faults.py`.

**Cost.** None.
