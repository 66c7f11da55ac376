# N-sign8: two upstreams that had sought a block for a follower did not get it for their own clients (open)

**Found by** a random history: 3920028, `--with lost_disks,republish,late_sets,sets,rewinds --also releases,nat,backups,clocks`. It showed again in one of about 30 replays.

**How it showed.** Four validators on 10 Mbps had just been restarted in turn. A follower asked for a block of 1.3 MB that no validator held, and both its upstreams sought it. A third validator's chain supplied it.
1.6 s later the clients of those two upstreams began to ask for it. For 26 s, until they gave up, both were told *missing*. The links were idle, and the holder still listed its chunks afterwards. Nothing was lost.

**Cause.** Not found. Both times the clients came while the upstreams were probably carrying the block, so the change from a loan to a request (`stop_carrying`) is where to look.

**Tried.** The same steps on real nodes, with no restarts and pauses of 1.5 to 3.5 s, brought the block within 4.3 s in all of 42 trials. No mend was tried.

**Test.** There is none that fails steadily.
