# W195: the handle listed chunks whose file had just gone

**Found by** `a_deleted_directory_is_made_again_…`, which failed once under load. With random pauses of the process, it and its neighbour failed 4 times in about 400.

**How it showed.** `Node::custody` listed a block just after its directory had been moved away.

**Cause.** The list is the protocol's, which hears of a loss late. The handle made up for that only while the store had not yet noticed that the directory had gone, and not for a single file. The HTTP API was right, since it has the store check first.
The two tests were also at fault. One took a block that had been saved again for a stale list. The other took a 503 after a pause of seconds for a failure.

**Fix.** The handle lists only the chunks whose files are at their paths.

**Test.** `chunks_are_not_listed_between_their_loss_and_the_news_of_it`.

**Cost.** A `stat` of each file that has the root, in place of one of the directory.
