# One rig for tests on real processes

**The problem.** At 9ef0a9f2, 533 scripts lay in 49 folders with 18 launchers and five checkers. Each launcher knew a few faults, so a new script began by choosing or copying one. Each script judged one answer and ignored the rest. CI ran 31 of them, left out upgrades from disk format 4, and on GitHub skipped all that needs root or the history.

## Decisions

| question | chosen | rejected, and why |
|---|---|---|
| How is a case isolated? | pytest's worker calls `unshare` for each case, so its threads and children follow. The whole run has a PID namespace, so no node outlives it | A process for each case loses pytest's assertions, fixtures and reports |
| Loopback or hosts? | Both, behind one `Node`. Rules go by UDP port, which is unique in both | Hosts alone would change what the older cases test, since a node tells hosts apart by their namespace |
| Where is a packet dropped? | It is marked when sent, and dropped when it arrives | A drop at the output gives the sender an error. A match at the input sees a moved address's old port |
| Threads or asyncio? | Blocking calls, and threads where a case needs them | Most scripts were sequential, and read better so |
| A bug, or a failed set-up? | Only `assert` shows a bug. All else is an error, also in an open case | The old runner let an open bug's script that could not set up count as expected |
| The disk's and clock's shim | Always preloaded | The launchers needed a call before the start, and forgetting it left the fault out silently |
| etcd in CI | Debian's packages are unpacked | Installing them starts a service |

## What moved

87 scripts about lost data or a second signature, all that use no spare but L43. A variant that only a flag chose now always runs. Four did not move:

- K3 `--full`: such a supply is now refused, which `custody/test_supplies.py` shows.
- L67 `--unnamed`: it showed that no node can know an unnamed slot, and had no promise to keep.
- L34 with `$VALIDATORS=4`, which doubles the costliest case.
- Steps that only printed what happened after the verdict was known.

The cases that lose or restore a guard also delete the second guard file. Otherwise that file would refuse the slot, and the rule that the case is about would go untested.

S8 and S10 now tell the slot 2 s before they cut the node off. A node that hears no voter no longer signs a slot that it is told later, so S10 could not set up, and S8 passed without a first block. Both still fail at 2e02cc78.

Of a sample of 23 cases on 2e02cc78, 21 fail by their own assertion. L15's old script passes there too. The other is K3 with keepers that stop cleanly, a variant that the old runner never ran.

No launcher could go yet: each still serves a script about a wrong answer or a lost turn.

## The second move

Most scripts of fixed bugs followed, as cases that only the nightly job runs. What remains is what CI runs as scripts, what builds a program of its own (CometBFT and the embedded chains), and six scripts with over 128 nodes, whose cases could not be tried yet. Of 16 moved cases on 2e02cc78, all fail by their own assertion.

Nobody had run these scripts on wire 5. Running each once found:

| bug | what happens now | at 9ef0a9f2 |
|---|---|---|
| C31 | A node at its limit on threads refuses every publish with `disk_failed`, since each signature starts a thread for the second guard file | passes |
| M35 | After a cut of 30 s, a follower gets about a third of its backlog in a minute, out of order | passes |
| M23 | Of a restarted validator's 48 missed blocks, 39 never come. The machine was overloaded | could not set up under that load |
| O36 | The link to a sentry carries 1.23 times the blocks' bytes, where 1.2 is allowed | 1.19 |

C31 is mended: with no thread to spare, the two guard files are written in turn. The other cases fail, as their scripts did.

These were restated, because wire 5 withdrew what they asserted:

- **W64, W93, W115, W128, W137, W152 and W157** forbade a joiner, a leaver or its follower to lack a fresh header. It may now lack one, but must name the proposer as `unheard`, and must list the block within seconds.
- **C98 and C99** gave a reader 12 s to end. A node that cannot judge the slot's header now says *missing* after 12 s, so the cases require that verdict at that time.

C126 `--empty` did not move: its fix never covered an empty directory, and it fails at 9ef0a9f2 too. The checker takes *expired* after a raised retention for a fault, so four cases are excused from that check.

## Times

With 9ef0a9f2, ten at a time on four busy cores, 115 scripts of these kinds took 5,470 s in all and 1,500 s of CPU. Half of that CPU is L34, with its 70,000 blocks. K4 and one variant of L24 must wait out the default retention, so no run is shorter than eleven minutes. Seven more start over 128 nodes each. The two of those that were timed took 104 and 154 s. CI runs all seven after most other tests.

**A wrong guess.** Sorting the longest cases first made a run of 88 take 22 minutes. pytest-xdist deals each worker two neighbours at the start, so one worker got both cases of eleven minutes. `schedule.py` now puts a short case after each long one.

## The checker

It began from the audit's checks, which were the strictest, and takes the meaning of *expired* from the present guarantees. The audit allows for its driver's measured lateness. Cases instead get a flat 3 s, since a starved node is not visible to the driver; a random record should be judged with none.

These checks are still only elsewhere:

| where | checks |
|---|---|
| `histories/audit/checks.py` | certificates and aggregates verify; an inconsistent block is *invalid* everywhere; a stream's slices are a prefix of what was written, and readers are not told to give up; ready means refilled; a last sweep gets every confirmed block; *missing* is not final within 12 s; a 503 for owed chunks needs a cause; a draining node confirms nothing; no honest offence; stops are clean; verdict events; the deadlines and the upload cap |
| `histories/model.py` and its heirs | debts from verdicts, from fetched blocks, on restored backups and of keys with a spare; sets survive a restart; signing only in turn; events are true; lists name only real blocks; no answer before a peer is heard; forged certificates are refused; drains and takeovers; expired blocks leave the disk |
| `tests/bugs/ledgers/promises/check.py`, `tests/bugs/record/` | not compared yet |
