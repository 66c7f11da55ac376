# C214: two peers with backlogs declined each other's messages while pieces flowed

**Who found it.** The test of short CPU.

**How it showed.** After a shortage of CPU, no Stop or Announce passed on a link, and pieces with no header kept coming.

**The cause.** Each end declines messages while 64 of its own wait. The way out needs an unanswered probe, and every acknowledged piece reset that count.

**The fix.** No piece goes while messages wait beyond the link's window.

**Tests.** `two_peers_with_backlogs_take_each_others_messages_while_they_have_pieces_to_send`.

**What it cost.** Pieces wait for a round trip on such a link. By itself, this cut the recovery from 5 s on a quarter of the cores from 7 to 12 s to 2 to 4 s, in three runs of the trial patch.
