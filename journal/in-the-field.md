# Inputs as people give them, and an API for other hosts

## Where entries are checked

Six of seven malformed addresses that we tried went into a roster without a word, and a set cannot be withdrawn. There were three places to check.

| where | why not, or why |
|---|---|
| in `Roster::new`, for every set | Stored sets and old epochs pass through it. One old mistake would keep every node from starting, for good. |
| in the commands alone | A chain's sets come through the API, and rosters are edited by hand. |
| for each new set, and at a start for the newest | Chosen. History always loads, and the newest set can be corrected or followed by another. |

The price is that one bad registration has a whole set refused. So the check is a call of its own, in Rust and over HTTP, and looks no name up: every node must get the same answer.

Half of all 32-byte strings are points of the curve, so a test for a point misses half of the typing mistakes. A real key is also in the subgroup of prime order, which leaves one in 16.

## TLS on a second address

We first meant to turn TLS on for `api` itself. Then `swell doctor`, Prometheus and every local script would need the certificate, under a name that it may not have.
The lobby, which finds the token by peeking at a connection's first bytes, would be blind too. So `api` stays as it is, and TLS and the Unix socket are further listeners of the same server, with the same pools and memory.

Handshakes run on the API's thread. They are paced at the accept, so a flood costs new remote clients their turn, and the local chain a bounded share of the thread.
On three shared cores of a busy machine, a get of 16 MB took 11 ms on loopback, 10 ms on the Unix socket and 25 ms over TLS (medians of 30, debug build, Go client).
With 32 clients making RSA handshakes on the same cores, 434 a second got through, and the gets took 56, 54 and 30 ms.

`openssl req -x509`, which is what people run, marks its certificate as an authority. Go and OpenSSL accept such a one from a server, and webpki does not. The commands therefore pin a certificate that is itself in `--ca-file`.

## Events

The broadcast channel could not go back, so it became a ring with a cursor for each reader. An id has a random number for the process, and a count. A count alone would resume at the wrong place after a restart.
A stream that broke before its first event has no id to resume from. An event with only an id would give one, but clients that expect `data` in every event would fail on it, so it is in a response header.

## Secrets

With an access control list, a file's group bits are only a mask. So systemd's credentials show as mode 440, though no group can read them. Accepting any 440 would have been one line, and would have taken a key that the group `users` can read.
The list is read instead. Kubernetes's default, 644, is still refused, with the setting that mends it.

## The unit

The package's test compares the system calls that a node makes with the unit's filter. Its first run found `sched_setattr`, which coding threads had begun to use, and which systemd would have refused without a word.
