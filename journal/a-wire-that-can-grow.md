# A wire that can grow

**Decision.** Each message carries its length, and a node skips what only a later release knows. A link's first message is a Hello, with the features that its sender offers and requires. [The protocol](../docs/protocol.md#growth) has the rules.

Every release so far had needed one restart of the whole network, because an unknown tag or a byte too many got its sender banned.

## Lengths

| option | bytes | why not, or why |
|---|---|---|
| a length at each level of tags | up to 3 to 6 for a message | A message is skipped whole or not at all, so the inner lengths say nothing. |
| tagged fields, as in protobuf | 1 or 2 for each field | Most messages have two or three fixed fields, and signed ones need one encoding. |
| skip any message that does not parse | 1 or 2 | A liar's or a bug's broken message would pass for a later release's, unseen. |
| **one length, and each enum knows its tags** | 1 below 128 bytes, else 2 | An unknown tag at any leading level is skipped. A known kind with broken fields is still an offence. |

The derive macro gives each enum `is_known`, so a new family needs no code for this. A chunk keeps its 9 bytes, since it runs to the end of its packet. Sections share the byte that counts the messages, so they cost nothing while there are none.

A receiver does not count the ignored last fields in its estimate of its downlink. An honest release adds a few bytes there, and a liar gains no more than from junk.

## Where features are agreed

| option | why not, or why |
|---|---|
| ALPN | The server can only pick one of the client's names, so a set of n features needs 2^n names. |
| a TLS extension or a QUIC transport parameter | rustls and quinn let an application add neither. |
| a second entry beside the raw public key | RFC 8446 forbids it. |
| a frame of the transport, before the link is up | It needs its own resends, and costs the dialler a round trip. |
| **the link's first message** | It is already reliable and ordered, the simulator and the fuzzer run it, and it mostly rides with the first Load. |

Only the last was built. Its price is that a link has no features for its first half round trip, and that a link which lacks a required feature lives until the next housekeeping. `swell doctor` therefore learns of that from the running node, and not from its own probe.

## Cost

| | wire 4 | wire 5 |
|---|--:|--:|
| a chunk's framing | 9 | 9 |
| Stop, with its number | 69 | 70 |
| Announce | 136 | 138 |
| Hello, once each way on a link | | 12, or 34 with the program's full build name |

The simulated cost is within the noise of the draws. On seeds 0 to 7 of `links/slow-links-among-eight`, whose links have no room to spare, the mean p99 was 3.16 s before and 3.22 s after, with a spread of 0.1 s between seeds. Four of those seeds miss a deadline on each side. The two builds also differ in some of custody's messages. No large network was compared.

Of the 268 scenarios that CI runs, 197 ran on the new framing, and seven differed from what they expect. Five of those were as expected again after the next unrelated change of messages. The other two already differed before the framing:

- `known-issues/M38-both-bursts-are-lost` no longer shows its issue on its seed. About one seed in twenty does.
- `attacks/the-second-block-after-an-equivocation` is late on its seed. Of seeds 1 to 4, the same one is late in the last release and in this build.

## What the longer messages brought out

A proposer of a tiny block waited 0.9 s instead of 0.1 s for a certificate among 140 validators. We first blamed the Hellos, but it was the same without them. Under its cap, a proposer serves last the peers that it has sent most. Three of its eleven collectors were such peers, and the rest gave 93 shares of the 94 needed. A search now lets its collectors go first, as it already did in sets with many lanes.

## The test

`tests/regressions/upgrade/test_rolling_features.py` builds the program with the cargo feature `rehearsal`. That build offers one more feature. Four times a second it sends every peer a new message, a new family of Control, a new lookup and a new kind of Certify. It also adds a field to each Load, and a section to each packet of messages.
Five validators and a follower roll to it and back while blocks of 1 MB flow. Each block must reach every node that is not restarting within 2 s, nobody may be blamed, and all must have every block at the end.
