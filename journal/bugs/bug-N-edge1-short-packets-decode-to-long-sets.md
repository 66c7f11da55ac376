# N-edge1: short packets decode to long sets, thousands at a time

**How it showed.** By reading. A packet of under 1 kB holds 16 `Want`s, each with two sets that take 8 kB as bitmaps. The transport decoded all that it read in one turn
before the protocol saw, and could decline, any of it. By arithmetic, 4,000 such datagrams from one key take 1 GB.

**Fix.** Packets wait undecoded (`transport/inputs.rs`), and are decoded as the protocol takes them.

**Test.** `transport::tests::packets_that_wait_to_be_handled_take_no_more_memory_than_they_came_in`.

**Cost.** None was measured.
