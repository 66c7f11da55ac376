# N-hist2: a block never came from a peer whose announcement had been pushed out

**Who found it.** Two random histories, with the seeds 92000 and 91176.

**How it showed.** In the first, an emptied node that had not been told the slot never got a block from its only link. In the second, a restarted node stayed refilling for a block that one peer held.
Each time the holder claimed the block, and seemed to send none of it.

**The cause.** A new link announces every live block at once, and with short slots those are many. A node holds four announcements of a peer that it cannot judge yet, and a fifth pushed out the oldest without a word.
The holder took that block for announced, and sent pieces under an alias that meant nothing, for as long as it had the block in memory. On a chain that stands still that is for good.

**The fix.** An announcement that is pushed out is refused. The holder then announces the block again when it is asked for it.

**Test.** `one_that_is_pushed_out_is_refused_so_that_it_is_announced_again`, in `catalog/announcements/tests.rs`.

**What it cost.** One short message for each.
