# W40: a node whose clock is ahead is ready, and denies live blocks

**Who found it.** The test of custody.

**How it showed.** One clock of four stepped an hour ahead. That node called fresh headers missing, and their slots expired.

**The cause.** A node knew when it was behind its peers, but not when it was ahead.

**The fix.** A node has not caught up while over a third of the stake, and more than is level with it, is before its live slots. In a large set that is over two thirds of its contacts. A follower needs an upstream that is not.

**Tests.** `a_node_whose_clock_is_ahead_denies_no_header_until_it_is_put_right`.

**What it cost.** Such a node is not ready. When all clocks leap together, nodes are not ready until their next polls.
