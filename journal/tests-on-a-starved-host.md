# Tests on a starved host

## The problem

A full run of CI on a virtual machine took 56 minutes in place of 15, since the host stole most of the CPU. Eight tests of real nodes failed.
Each had passed on a quiet machine, so it was tempting to blame the host. Most were faults of the product that a stall brings out.

## How the failures were reproduced

| stalls, with exponential lengths | failures among the 17 tests of streams and items |
|---|---|
| the whole process, by SIGSTOP, 86 to 94% of the time; four runs | 0, 0, 1, 0 |
| each thread by itself, by ptrace: stopped 0.1 s and running 0.02 s on average | 0 |
| 0.25 s and 0.05 s | 3 |
| 0.5 s and 0.2 s | 4 |
| 1 s and 1 s | 4 |

The first guess, that slowness alone was the cause, was wrong. The share of time matters little. What matters is that one node stands still for a second while its peers go on.

## Causes

| symptom | cause | mend |
|---|---|---|
| a reader waits until the stream ends | a slice that stalled was never asked for again | receivers ask for the slices that they lack |
| `publish` gives `catching_up` | a pause begins a new inquiry, and also used up the 4 s that the call waits for one | a gap between two looks counts as 50 ms at most |
| `MayHaveSigned` after a clean restart | a slow sync has the next turn reserved early, and a restart lost it | a clean stop frees a reservation that nobody has used |
| the example chain has a short block | the chain heeds the advice, and its test was older than that | the test wants 20 full blocks, and the leader's logged advice for each short one |

CI's log did not keep the messages, so these are the failures that stalls brought about in the same tests, or in others. The failure of `no_sequence_of_calls_stops_a_node` was not reproduced.
`a_slot_gets_one_block_even_if_the_disk_is_lost…` can still fail if its node pauses for a second after all its peers have stopped, which the signing rule requires.

## CI's own share

A host divides a machine's share among its busy cores, and cannot see `nice`. So 30 cores of simulations should slow the two that run real nodes.
Running the node tests alone would add minutes to every run. Stopping the other jobs could leave cargo holding a lock.
`.ci/shield` instead confines the low-priority jobs to fewer cores, and only while time is stolen and real nodes run. Its gain is reasoned, and not measured: no run since has met such a host.
