# A negative answer is about this node

## The problem

Lists, headers and readers promised never to deny a certified block. A node kept that by reading a quorum's lists before each denial. Each round of tests found another history in which the quorum had no signer that remembered: wiped disks, snapshots, spares, joiners, NAT, large sets. Each fix added one more kind of evidence. At wire version 4 there were doubts, disputes, surveys, a proposer's signed word, and eight fields at the end of each list. [Several answers were still wrong](answers-that-remain-wrong.md).

The promise cannot be kept. A certificate has over a third of the stake, so only one signer need be honest, and a quorum can leave that signer out. A sound denial needs every validator, and 30% may be offline. Neither example chain nor the Simplex adapter ever acted on a denial.

## The options

| option | result |
|---|---|
| go on patching | W206 to W209 were found in the test of the fixes for W192, W197 and W202 |
| wait for every validator | sound, and gives 503 for as long as anybody is down. [Tried for *expired*](bugs/bug-W188-republished-bytes-are-called-expired.md) |
| say only what this node has | chosen. Custody's code went from 17,291 lines to 15,993, counting the other changes of that time |

## What had to come back

The first version deleted all that served denials, and cut too much.

| what | how it showed | the rule now |
|---|---|---|
| relayed lists | a validator behind NAT whose links held 28% never got the blocks of its downtime (W99) | such a node's check needs a quorum, or a third that has caught up. It used to be half of its links, with a second rule for answers |
| a lost link behind NAT | with only a liar's link left, a node said *missing* for as long as that lasted (W136) | losing a link while the rest hold a third at most is a gap |
| being ahead | a node that was told a far slot took its peers' blocks for expired (W97) | it says "ask again" |
| Unsure | a refilling node's NotFound lets a drain give up a half-sent block | the mark of a recovering disk stays, for drains only |
| the old set's lists | a joiner lacked a header 10 s after it was certified, with no fault. Its contacts were joiners, who list no block of a set that they were not in | joining is a gap, and each routine comparison includes a link of the other set |

The last was found by a case on real processes, not by reading. The doubt at the end of a set had hidden it, by reading the old set's lists for another reason.

## Headers that a node cannot judge

A node that skipped a round holds a signed header and does not know whose slot it was. A quorum's lists used to rule it out, which was the same inference as a denial. Now it stays unjudged until the chain names a proposer or a third lists it. The price is that such a round's list gives 503 until it expires.

Applied to every unaccepted header, that rule gave one liar too much. It could withhold every past list by signing an oversized block in its own turn, or by signing in each slot that has room for another proposer. So a header that is too large or too old is refused after one check, and so is an unnamed one, for the list of a slot that has a named proposer. That is a statement about this node's limits, and the list still names the proposers that it lacks. Only the first such header of a question counts, or a liar could show a new one in each list.

## What stayed

**Deletions.** We first meant to delete `deleted_before` with the rest. But it is evidence of something that has happened: an honest node deleted that slot, so its time is over. We now also use it for the time. Without it, no slot is *expired* for ten minutes after all nodes restart, and W67 failed.

**A get in a partition says *missing*.** It is the one negative answer that does not wait for a quorum's lists. A chain must be able to time a late block out without a quorum, and the answer is true of the node.

**Which slots only this process has signed in** is still tracked, since repair uses it to skip an equivocator's third block.

## Ready without its share

One record had a validator ready without its share, 13 s into a minority partition. We did not have that record, but a test with that shape failed at once. A refilling node gave a block up after 12 s without progress, as long as any peer answered, and its own side of the cut did. Readiness also ignored the partition. Time in a partition no longer counts against a block, and a validator with no quorum is not ready.

## Tests

The scripts that asserted a denial's freshness keep their steps in `tests/regressions/answers`. During the fault they demand that no node says there was no block, or omits a header that it holds. Afterwards all must list the block in time.
