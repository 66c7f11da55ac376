# N-hist10: after a restart, strays took the room for blocks that peers want

**Who found it.** Random histories (38019 `--with rolls --also extras`; 130161 and 132503 `--also extras`).

**How it showed.** A follower became a validator, fetched 400 blocks that its peers had been supplied with, and restarted. It then refused nine supplies that peers had asked for, with 409. They were lent, so the askers got them.

**The cause.** Strays have a room of their own, but the disk does not say which stand-ins are strays. After a restart they count as blocks that a client has fetched, until their slots expire.

**The fix.** No mark is needed. The fetched blocks that a start finds on the disk have the strays' room, as far as that reaches, and only the rest count against peers.

**Test.** `strays_take_no_room_from_what_peers_want_after_a_restart`, in `swarm/tests/pace.rs`.

**What it cost.** Blocks that were fetched for followers can use that room too, after restarts. The disk's bound already had it.
