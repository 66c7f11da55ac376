# M35: a follower's backlog comes out of order

**Who found it.** The test of deliveries.

**How it showed.** After a cut of 30 s at half load, three of the first fifteen of 60 blocks had not come after 60 s.

**The cause.** There were two. A root whose first question or transfer was lost waited behind every root that had never been asked for.
And an upstream sends blocks in the order of its offers, so up to eight later ones, some of them for repair, went before a client's first.

**The fix.** Four questions a second at most are *recalls*, by which the earliest root regains its place. Its wait doubles with each question in vain, so roots that nobody has cannot take the rest.
And a late block that has yet to begin is stopped and followed again if a more urgent one waits behind it. With recalls alone, the first block took 23 s. It now takes 7 s.

**Tests.** The script M35, `a_root_whose_question_was_lost_…` and `an_old_block_passes_those_…`.

**What it cost.** A tenth of the questions, and two messages for each block that moves back.
