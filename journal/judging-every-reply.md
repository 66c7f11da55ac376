# Judging every reply

## The problem

The simulator's clients asked only for blocks, and the client itself decided between *missing* and "ask again". It even recorded an unreadable block as *missing*. Headers, lists, ends of streams and certificates were decided outside the protocol, so no simulated run could find a wrong one.

## The design

Every get now ends with the reply to a `Query`, and the client records whatever comes. Beside its gets, each honest client puts random questions, from a random stream of its own.

| option | outcome |
|---|---|
| ask everything in every run | rejected. A search or a certificate sends packets, which changes every later draw of every fixed seed |
| ask only where a scenario says so | rejected. Most runs would judge no list |
| **always ask for headers and lists, with no time to wait, and the rest where a scenario says so** | chosen. A node answers those from memory |

At first every get was one query from its start, as at a real node. That moved some replies by one tick of 2 ms, and so every later draw. In `a_long_backlog_does_not_start_all_at_once_…` the slowest live block then took 4.8 s in place of 2.0, against a limit of 3.5. So that test depends on its seed, and the delay has not been traced.
So only scenarios with `queries_per_s` have whole queries. In the others the client holds the search open as before, and asks at the timeout; it still remembers whether the node had caught up at the start. That scenario then has the same history as without any question, record for record.

A question is put in a turn that its node has anyway, and signatures are checked after that turn. A test runs one scenario with and without the questions, and finds the histories equal but for the replies.
The search has a new range, 100,000,000 above the others, so that no existing seed draws another scenario.

A negative reply is about its node, so the checker cannot compare it with what exists. It has three kinds of evidence: what that node has itself shown that it holds, whether the harness has let it hear a quorum, and whether the network has been calm.
Fifteen forgeries, planted around every swarm, show that each of the seven rules can fail.

## What the first seeds showed

The first 430 seeds broke a rule in three ways. Two were wrong guesses of the checker, and the third is a deliberate exception.

| seed | the checker took it that | but |
|---|---|---|
| 100030523, 102030419 | a node that has acknowledged chunks holds their header | a node in a far slot fetches a block by its root, and saves it with none |
| 100030416 | a node that holds a proposer's block can end its stream | an equivocator has two, and the reader may wait for the other |
| 100030422, and many more | a validator that is cut off never says *missing* | a get does so on purpose, since a chain must be able to give up on a late block without a quorum. So does one that has restarted among too few peers for a quorum. Headers and lists say "ask again" |

A stream whose slot ends is dropped, and not withdrawn. So no drawn scenario has a withdrawal, and only a test that plants one shows a true `Withdrawn`.

## Excuses that went

- The client no longer turns an unreadable or oversized block into *missing*.
- P5g let a get that named no slot say *expired*, and a supplied block's too. It now demands a named slot.
- P5g took every retention for 100 slots. It now goes by the scenario's, and counts heights where there are rounds.

P5g no longer extends a term because the same bytes were certified again elsewhere: the reply is about the slot that was named. Q3 still forbids it at a node that holds the later block.
