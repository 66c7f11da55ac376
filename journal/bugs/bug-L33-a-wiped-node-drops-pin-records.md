# L33: a wiped node on a fast chain drops the records of its supplies

**Who found it.** The test under stress.

**How it showed.** A chain outran its slots and supplied every block. A wiped node was ready without 7 of 13 other supplies.

**The cause.** A record of an expired slot needed room on its keeper's word. One that found none was dropped in silence.

**The fix.** A slot that has not had its promised time, as peers show, needs no such room. A record that still finds none pauses that keeper's list, which then does not count as read.

**Tests.** `a_wiped_node_on_a_fast_chain_gets_all_its_pins_back`.

**What it cost.** In the first ten minutes after most nodes have restarted, a lying keeper can bring back each expired pin once, beyond that room.
