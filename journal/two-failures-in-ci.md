# Two failures in CI that left no message

At 6f54d6ec the jobs `conformance` and `histories` failed once. The reader of that run was shown only the log's end, which had the table of jobs and four lines of a traceback. `.ci/run` now prints the failing jobs' messages last.

## Conformance

A trial did not finish. The job ended 285 s after the build, and a trial's limit is 280 s, so it probably timed out.

- Eight quick runs and eighteen of the trial `signing` passed, at a load of 50 to 400.
- `signing` takes 75 s, and has a slow mode. It wipes all nodes but one, and if that one is killed before it has saved the block, the block is lost. Each later restart then waits 12 to 25 s for it before the node is ready.
- We forced that with a larger block and no get before the kill. Two runs of six took 136 and 148 s. None came near 280 s.

We guessed at that mode together with slow syncs, and made the job wait for the largest builds. That was wrong: it failed again, and this time we had the record.

The trial began by killing a proposer 2 and 30 ms into a publish. On a busy machine that can leave a header whose block nobody has. Every later start then waited for that block: 11 to 14 s, as documented, but once 32 s and once 43 s, which we have not explained.
No single wait broke its 60 s, but the eleven attacks that follow passed the trial's 280 s. Those two kills now come last, followed by the same wait for readiness. That alone would lose the attacks beside a half-sent block, so the trial `signing_after_kills` keeps the first order, with a minute more for each attack. [The long waits were then traced and mended](races-of-real-nodes.md#a-half-sent-block), and the first order is back.

The wait itself is a cost that remains: one half-sent block delays each restart in the network until it expires.

## Histories

We played the job's histories twelve times. One run failed, at a lowered priority: seed 21, with "a verdict goes back to missing".

The node was right. It had restarted, judged its own copy of an expired block, and deleted it. Another node had been supplied with the same bytes, and the checker took this node's verdict for a fetch from there, which is retained longer.
It told the two apart by the `announced` event, which a header from the disk does not raise. It now counts an `available` event too, since that names the slot.

Whether this is what failed in CI is unknown.
