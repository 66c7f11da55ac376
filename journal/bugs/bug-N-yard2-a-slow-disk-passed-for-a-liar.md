# N-yard2: a lister with a slow disk passed for a liar

**Who found it.** A tester.

**How it showed.** The other holder of 20 supplied blocks had a disk whose reads took 20 to 50 ms. An emptied node was ready without 5 to 19 of them, and replacing the slow disk next lost those.

**The cause.** The node fetched 16 blocks at once from one disk, which took them in turn, so nearly every request was late. A fetch that stalled lost what it had. After five fetches the claim counted as a liar's.

**The fix.** While a lister has sent anything that was asked in the last 90 s, an emptied node does not give up on what that claims. That lasts for ten minutes, or as long as strays are waited for.
Meanwhile blocks that have had two fetches go one at a time for each lister. [N-moor4](bug-N-moor4-slow-disks-hid-a-healthy-proposer.md) narrowed that.

**What was tried.** Going one at a time only while the lister is avoided failed: one batch ends that, and all 16 start again. Twenty blocks then took 613 s in place of 85, and one was still lost.

**Tests.** `an_emptied_node_gets_all_from_a_lister_whose_disk_is_slow` and the next, in `swarm/tests/pace.rs`.

**What it cost.** A liar that sends some of what it lists can keep an emptied node waiting for ten minutes, as one that drips its junk could. A lister whose disk hangs is given up 90 s later.
