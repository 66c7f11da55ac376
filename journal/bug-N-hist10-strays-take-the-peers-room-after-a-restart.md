# N-hist10: after a restart, strays take the room for blocks that peers want (open)

**Who found it.** Random histories (38019 `--with rolls --also extras`; 130161 and 132503 `--also extras`).

**How it showed.** A follower became a validator, fetched 400 blocks that its peers had been supplied with, and restarted. It then refused nine supplies that peers had asked for, with 409. They were lent, so the askers got them.

**The cause.** Strays have a room of their own, but the disk does not say which stand-ins are strays. After a restart they count as blocks that a client has fetched, until their slots expire.

**The fix.** None was tried. It takes a mark on the disk. To count no fetched block that is found there would give peers a new room with each restart, and so pass the disk's bound.

**Test.** `known_issue_n_hist10_…`, in `swarm/tests/pace.rs`.
