# Searching for attacks

**Decision.** `swell attack` evolves the attackers' whole strategy. Strategies race on the same seeds, and only fresh
seeds give the figures that it reports. [docs/simulator.md](../docs/simulator.md#the-search-for-attacks) says how to use it.

## The problem

Every attack that we knew had been written by hand, and each review found new ones. The search over seeds draws liars at random and
holds them only to 12 s, so it says nothing about speed. A search for slowness is harder: under attack, two seeds of one strategy differ by
more than most tactics add, and a run costs from ten seconds to minutes.

## Choices

| question | chosen | instead of | why |
|---|---|---|---|
| How does it deal with noise? | successive halving: 1, 2, 4 and 8 seeds, and a third go on each time | a fixed number of seeds for each | Most strategies are plainly useless after one run. A new one costs 1.7 runs on average, not 8. |
| Which figure is reported? | that of seeds which the race never used | the winner's own | The winner of a thousand noisy runs is partly just the luckiest. |
| What is raised? | halfway between the mean block and the worst | the p99 of all pairs | In a short run that is only the worst block, and a small gain in the others would not show. |
| How do machines share? | each appends to a file of its own, and reads all | a coordinator | Copying files is enough, in any order and at any time. Resuming is the same code. |
| Where does a run happen? | in a process of its own | on a thread | A release build aborts at a panic. That must be a find, and not the end of hours of work. |

Each tactic costs a strategy 5 ms of its score, so that those which do nothing drop out.

## What failed

We planted the first version's weakness: a node slows down for everybody if any subscriber reports a long queue. Two of
20 validators attack, and the search is told nothing. It has found the weakness when its leader lies about queues, and on three fresh seeds makes the
block late and twice as slow as without the weakness.

| new strategies | searches that found it | runs needed |
|---|--:|--:|
| 2 to 8 tactics; every behaviour about as likely; one in eight drawn afresh | 2 of 4 | 150 and 350; the others had not after 250 and 525 |
| **6 to 16 tactics; usually with `dial` and `subscribe`; a behaviour as likely as it has forms; a quarter drawn afresh** | **10 of 10** | 25 to 100 |

We had expected noise to be the difficulty, and it was coverage. The first search climbed small hills well, but drew a large lie
about a queue only once in 500 tactics. A useless tactic seldom spoils a good one, so one run can try a dozen, and later changes
remove the idle ones. We made that change after seeing the planted weakness missed. It names no field, but it does favour attacks that
begin by asking for a role, as nearly all known ones do.

## Its first run on the real code

Six minutes on four busy cores, on `attack-third-100` with three blocks a run, made only 46 runs. One of the first strategies that it drew
had a block take **12.5 s**, where the hand-made mix took 4.35 s at worst on the same four seeds. It is `attacks/found-live-block-flood`.

The fresh seeds earned their cost at once. That strategy led the race with a harm of 5.9 s over four seeds, and on three fresh ones its worst
block took 4.6 s. So the collapse is real, and rare.

## What it cannot find

- An attack that needs a tactic which the lab lacks. Attackers follow fixed rules and times, and do not react to what they see.
- One that needs more blocks than a run has, or more validators than its network.
- One that needs two rare tactics, neither of which does anything alone. That takes about the product of their odds.

## Making it explore

A run of two blocks among 100 validators costs half a minute of a core. One block among 48 costs about five seconds, and its finds carried over to the larger network.
It ran beside the work on [grants](earned-grants.md), starting again from its leaders with each build: 1,800 runs in about an hour and a half, on two to four busy cores.
It found `found-late-refusals` and `found-borrowed-proofs`, which led to mends. Its last leaders were [mended much later](bugs/bug-T6-liars-slow-the-proposer.md). On six fresh seeds `found-proofless-entries` has a median of 2.78 s and a worst
block of 3.01, and `found-thin-entries` 2.35 and 3.50. In both worst blocks the proposer lost its seeds to the attackers. The planted weakness is still found unaided.

**A mistake:** we also cut the warm-up to 12 s. Its leaders then all withheld padding, and won by meeting links that had not been measured yet.
One such strategy took up to 3.2 s there, and 2.1 s after the usual 30 s. It has 24 s now.
