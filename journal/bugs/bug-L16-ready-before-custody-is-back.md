# L16: a rolling restart with empty directories lost certified blocks

**Who found it.** A tester.

**How it showed.** Four nodes were restarted one at a time with empty directories, each after `swell status --wait-ready` had passed the one before. Each was ready within seconds, with 0 to 2 of 60 blocks, and 48 to 59 were lost for good.

**The cause.** Readiness did not look at custody. Nor could it have: a node learnt of old blocks only by chance, from one question every 1.5 s.

**The fix.** After a start, after being behind, and after the loss of a file, a node *refills*. It first asks peers about every retained span until the answers bring nothing new (`catalog/sync/survey.rs`), and then waits for the gaps up to that slot (`swarm/refill.rs`).
A gap that nobody can fill stops counting after 4 s with nothing on offer, or after five failed fetches from a third of the links at most (`recovery/prospects.rs`). Later gaps never count, or any proposer could make all nodes unready. The status and two metrics show what is left.
Where the chain names proposers, a restarted node cannot judge old headers. It takes those that peers with over a third of the stake list, since one of them is honest (`survey/unnamed.rs`).

**Tests.** `a_rolling_restart_with_empty_disks_loses_no_block` and the others in `swarm/tests/refill.rs`; on real processes, `crates/swell/tests/cli/disks.rs`.

**What it cost.** A node that lacks custody is ready only when it has fetched its lanes, and 4 s later if some header has no block. Every start takes a question for each 256 retained heights, about three a second among four validators. Small blocks come at a few dozen a second, so thousands take minutes. It signs and answers as early as before.

**What that left.** The survey guessed which slots to ask about. So blocks that a fast chain had outrun within their ten minutes were still lost, and so were supplied ones.

**The second fix.** Peers list what they hold and owe, page by page (`recovery/inventory.rs`). A header that cannot be judged is taken if over a third list it, and what fewer list is fetched under a stand-in,
within a share for each peer. A listed block gets a lease at once, or the chain could outrun it while it waits for its turn. A taken block is listed on only for the time that its listers had left, or nodes that are emptied in turn would keep it for ever. The survey stays, for peers of `1192605`.

**Its tests** are in `swarm/tests/inventory.rs`, from `what_a_fast_chain_has_outrun_within_its_ten_minutes_comes_back` on.

**Its cost.** Three optional messages, and at each start five bytes for each block and link. An emptied node also takes its peers' supplied blocks, for one retention. A liar's endless list keeps it unready for a few minutes at most, or [for ten and more](bug-N-list4-strays-were-thrown-away.md) if the liar also delivers blocks.
