# Wire version 3 on separate machines

## The questions

One machine of 32 cores is saturated by about 250 validators, or by 12 at `fast-chain`'s rate, and it can only imitate a power cut. That leaves four questions.

| question | the smallest cluster that answers it |
|---|---|
| Do 1,000 validators get 16 MB within 1.75 s, calm and in a storm? Wire version 2 took 1.93 and 1.82 s | 125 machines of 8 cores, for a few minutes, after a rehearsal on 12 |
| Does `full-links` hold at 1,000 validators, also with a crash at its peak? | the same |
| At what size do `fast-chain` and `sixteen` hold? | the 12, once we know what their network carries; and one quiet machine of 32 cores |
| Does a real power cut lose anything confirmed, or cause a second signature, in disk format 4? | five small machines, and one for the clients |
| Added after the first full-size run: does an overloaded large set recover sooner if it dials nobody for its backlog? The simulator charges nothing for handshakes | 400 validators on 36 machines of 8 cores |
