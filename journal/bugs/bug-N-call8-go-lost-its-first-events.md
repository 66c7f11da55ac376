# N-call8: the Go client lost its first events in silence

**Found by** a tester of the clients.

**How it showed.** While the node's 64 streams were taken, `Follow` tried again and again. The events of that time were lost, with no `lagged`.

**Cause.** The first stream was taken to have opened at once.

**Fix.** `Follow` begins with `lagged` if that took more than one try.

**Test.** `TestFollowSaysThatEventsMayBeLostIfItsFirstStreamWasRefused` in `clients/go/client_test.go`.

**Cost.** None.
