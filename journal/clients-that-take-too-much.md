# Clients that take too much

The API listens on loopback, so we had given it almost no limits. That was wrong twice over. Anybody
on the host can connect without the token, and a chain with a bug holds the token. Worse, a node that
had run out of something said *missing*, which a chain takes as a fact about the block.

## What happened

Real: 12 `swell run` processes on loopback with 8 MB blocks, one run each, on a busy machine. The
figures come from a throwaway script. The commands below repeat each fault as a test.

| a client | before | after |
|---|---|---|
| abandons 1,024 gets of absent roots | a block on the node's disk is 404, and still is 51 s later | 200 in 0.04 s |
| opens 1,100 connections with no token, against 1,024 descriptors | an acknowledged chunk is 404; 377 saves fail | 200; none fails |
| begins 100 uploads of 32 MB, and sends no body | 92 MB resident become 3,086 | 70 become 71 |
| makes 180 gets, and never reads | 71 MB become 364, with no limit | 71 become 225 |
| makes 2,000 gets of absent roots, 500 at once | all 404, though few were searched for | 512 are 404, and 1,488 are 429 |

    cargo test -p swell-cli --test clients
    cargo test -p swell-node --test overload --test hostile_calls

## Connections

| option | why not, or why |
|---|---|
| stop accepting at a cap | it saves the disk's descriptors, but idle strangers then lock out the token's holder |
| a cap, and a timeout for the request's head | strangers that reconnect hold the cap all the same |
| one pool that evicts its oldest | strangers can evict a chain's waiting vote |
| **two pools that each evict their quietest** | holding connections gains nothing, and a stranger displaces only strangers |

A connection is a stranger until it shows the token, so the token's holder is exposed for a moment.
The server yields after each accept, which lets it read a request that is already there, and a whole
pool of newer connections must arrive to evict one that is slower.

Trusted connections may idle for eleven minutes. A short timeout would break clients that keep one
open between slots, and eviction already deals with a crowd.

## Memory

An upload went straight into a buffer of its declared length, on huge pages that are touched at once,
because that makes encoding fast. A growing vector would give that up. Now the first eighth goes into
a vector, and only then is the buffer taken. So a false length gains a factor of eight at most, within a
budget of eight of the largest blocks. Answers have a second budget, in which all readers of one block
count once.

A budget that only refuses can be held by clients that drip a byte a second, and a stall timeout does not see
them. So memory that has been held for over 2 s is taken back when somebody else needs it.

## Gets

The protocol was told to search until the client's deadline, up to ten minutes away, and never heard
that the client had gone. A message to cancel would have to be sent from a destructor, into a queue that
may be full. A lease needs no message: the waiting call renews it each second, and a dropped one does not.

Anybody can make up roots, so only 256 unannounced ones are searched for at once. Refusing the rest
would be simplest, but a vote usually asks for its block just before the header comes. They wait
without a search instead, and get the block if it arrives. If it does not, they get 429: nobody looked.

*Missing* now needs evidence. At the timeout the network thread must confirm that the disk has fewer than k
chunks. If it does not answer in 0.3 s, or the disk has k and does not give them back in that time, the call fails with 503.

## Other things of the same shape

- Chunk reads, publishes and metrics shared eight threads, so reads from a hung disk stopped
  publishing. Each kind now has its own permits.
- `/metrics` needs no token, and costs the network thread a whole status. Concurrent requests now share
  one gathering, and there are at most 20 a second.
- Only future epochs were counted, so past ones could pile up. Every key ever given is also remembered.
  Both have limits now, as have a set's size and the slot number.
- A slot length of zero, or a clock that runs backwards, was accepted by the builder.

## What is left

There is one token, so two of its holders cannot be told apart. One that keeps all 64 event streams, or
keeps 256 searches going, denies those to the other, who is told so. One that gives an epoch far in the
future blocks all earlier ones, since sets cannot be taken back.
