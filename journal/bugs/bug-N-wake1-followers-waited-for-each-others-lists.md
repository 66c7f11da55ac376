# N-wake1: followers waited for each other's lists

**Who found it.** A tester, in the mend of N-more3.

**How it showed.** Among validators of `1192605`, two followers of each other gave 503 from `/header` for good. So did one whose upgraded upstream was cut off.

**The cause.** An earlier release's silence ended the list only if no other upstream could list. Any of this release that had caught up was taken to be able to.

**The fix.** One that has twice in a row left its list open is not waited for.

**Tests.** The end of `but_not_while_another_can_list`, in `follower/tests.rs`.

**What it cost.** Such a follower gives 503 for about four seconds for each upstream, and then goes by the earlier release, which lists nothing.
