# N-seed2: a follower falls behind if bulk TCP fills its only upstream's uplink

**How it showed.** Seed 7410455 of the search broke F2: a follower waited 21 s for 0.16 MB, and over 15 s for each of the next two blocks. `702784d` breaks it too, with 12 to 17 s.

**Cause.** Its only upstream had 2.2 Mbps, and bulk TCP kept a queue there. Followers are served at the scavenger's pace, which takes any queue for its own and falls to a tenth of the uplink.
The upstream's other packets count against that tenth, so the follower often had 5 to 10 chunks a second. If blocks come faster than that, it falls ever further behind.
The guarantees promise a follower no deadline, but the checker holds it to a validator's 12 s.

**What failed** (simulated).

| | the seed | 0.3 MB, 8 seeds | why it was not kept |
|---|---|---|---|
| as it is | broken | 8 broken | |
| the live pace for all that is below a live block | held | none broken | with 16 followers of 8 validators that declare six times their rates, validators missed the 2 s on 3 seeds of 4, and on none without it |
| a least share of a quarter | held | 1 broken | it only moves the edge: with half the uplink, 4 of 4 broke. It would also overfill an uplink whose estimate is over 4.4 times too high |

Not tried: the live pace only while a queue lasts although the scavenger is at its least, which should show that the queue is another's.

**Test.** `scenarios/known-issues/N-seed2-a-followers-upstream-beside-tcp.toml` is expected to fail. It broke on 12 seeds of 12.
