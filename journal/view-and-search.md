# One view, one search, one rule for answers

## The problem

What a node believed of its peers was spread over Sync's witnesses, its jury, the footing, the agreement with its pledges and
challenges, and a separate copy for followers. A peer that lacked a root did not answer, so *expired* was inferred from silence and
timers. Followers had a third mechanism. The known issues N-lock6 to 8, N-brim2 and N-reach3 were all cases in which one of these
copies lacked what another knew. A follower also called 65 of 100 held blocks missing after 12 s, because its upstream forgot all but
four of its questions.

## What was decided

**Every question has a reply.** *Expired* is a pure function of the ledger, the view and the replies to questions sent since the get
began. Its inputs have 8,192 combinations, and the tests go through all of them. The cost is one small reply for each question.

**An old root without enough replies gives "ask again", not *missing*.** A plainer rule says *missing* at every timeout. But clients
are promised that a 404 for a slot past retention is `expired`, and the conformance suite checks that.

**Polls are slow unless somebody waits.** The figures are calculated, for each validator:

| option | messages a second at 100 validators | handshakes at 1,000 |
|---|--:|--:|
| a quorum poll every 3 s | 44 | 8 a second or more |
| one link every 1.5 s, as Sync did | 1.3 | none, but no poll ever completes |
| that, and eight polls a second while a pin waits (chosen) | 1.3 idle, 16 while pins wait | 4 a second while a pin waits |

**One relayed, signed answer replaces pledges and challenges.** It signs the asker's nonce, and has the slots, sets and settings
together. A relay can drop it, and nothing else. Pledges needed no round trip, but could be replayed, which is why challenges existed.

**Followers use a path vector.** A hop count would also end a loop, but only after counting to its limit, during which a ring backs
itself. Searches do use a hop count, since a search that lasts a minute too long gives no wrong answer.

**An upstream remembers 256 questions for each follower,** and tells its chain of 16 a second. The same 100 blocks now all come
within 6 s, on real processes.

## Wrong guesses

- Polling links strictly in turn seemed better than at random. With 60 validators of which the 20 stalest were level, a node needed
  over 20 s to notice that the other 40 were ahead. It now draws from the stalest half.
- Relays were first drawn at random. With two of three doing nothing, one seed drew those for 12 s. They now take turns.
- One budget of questions for all searches would let peers' relayed roots hold up a client's *expired*. There are now two.
- A follower that lost its validator, and kept only a link to its own follower, stayed caught up. Ignoring a looped summary is not
  enough; it must also end the earlier conclusion.
- Two of four nodes that are behind make a quorum with the first other that answers, and that one alone is under a third. A pin would
  then take the old slot. Letting such an answer count 10 s later only put the loss off, and within the leeway it still cost up to 30 of 100
  short slots. A poll now needs a quorum that has been no further than the slot which it gives.
- With 7 of 15 validators behind NAT, one of those never hears two thirds, and said "ask again" of a deleted block for ever. The
  simulator found it. Two thirds of those with addresses would not do, since a block can be certified behind NAT alone. Such a node now
  has each link gather a quorum, and believes over a third of the stake. That costs a question for each pair of links, for such gets only.
- A search dialled a twentieth of the set at each tick before its contacts had shown that they looked for the root too. Their
  overlapping parts had paused its waves. After a dead proposer among 400, nodes had 228 links on average, against a bound of 120. The first
  waves now go on for a second, with no dial.
- Most of those links came from the start, when all nodes dial their samples and keepers at once. Each change in turn, on a shortened
  form of that scenario: the search's mend left 171; letting a link go once it is read, 147; reading the signer's sample first and more slowly, 128; and
  halving the dials while no block is known, just under 120. The whole scenario still had 123, and over 200 at the richest validators, which are in most
  samples. So a node that knows no block now dials four a second, and a new chain of over 128 validators is ready after about 14 s.
  We later kept that pace only above 256 validators. The last node's first round then ended after 2.5 s and not 7.3 among 132, and after 3.0 s and not 10.0 among 250, for 15 and 19 more links at the peak (simulated, one seed).
  Among 400 the full pace gained about 5 s and took 134 links. A pace that falls as links rise took 122.
- That was not the whole cause. A search kept every link whose peer had a part, so a block that nobody had whole gathered two links a second for as long as a client asked.
  A part now keeps its link for 1.5 s, unless the fetch draws on it. The scenario has 113 links on average.
- An emptied node used to dial everybody, and so happened to be linked to a block's proposer when the other holders proved slow. With short links it was not, and
  one scenario took over 17 s on four seeds of five. Dialling the proposer from every late fetch cured that, but a large set's slow nodes would then all draw on it.
  Keeping any linked proposer took a fetch behind false claims from 9.75 s to 12.75 s. The link is now kept only if the proposer offers the block.
