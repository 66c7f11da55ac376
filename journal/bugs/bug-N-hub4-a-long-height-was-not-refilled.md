# N-hub4, N-use11: a height of many rounds was only partly refilled

**Who found it.** A tester.

**How it showed.** One height had 60 rounds, each with a block. A rolling restart with empty directories lost 12 to 14 of them. Where one height in five had three rounds, it lost 11 of 700.

**The cause.** An answer to Sync has 21 earlier rounds, drawn by lot, and the survey asked each peer once about a height.

**The fix.** Peers [list what they owe](bug-L16-ready-before-custody-is-back.md), in order, until nothing is left.

**Test.** `all_rounds_of_a_height_come_back_under_their_own_headers`, in `swarm/tests/inventory.rs`.

**What it cost.** Nothing more.
