# The live path behind a seam

**Problem.** Every transfer could read the catalog of retained headers and the state of the disk. So a block needed a header in order to move, a block with no slot
needed an invented one, and a record had 13 booleans. The catalog held up to 56,000 aliases, and took them back when they ran short.

**Decisions.**

- An old block is named by its root alone. On the wire that is a `BlockId` with no slot, so Want, Stop, Holding and Follow did not change, and neither did the fetcher.
  A second family of messages would have doubled each of those arms in the router.
- Each live slot keeps its own transfer, even when slots repeat one root. One transfer for each root was the plan. But lanes, seeds, the cap's account and receipts all belong to a slot, so
  that transfer would have needed a list of slots inside it. Twins share one verdict and one copy of the chunks, and an order fetches a root once.
- A record stays for 30 s after its first sight. Followers of a capped proposer and collectors of receipts name a block that late, when short slots have long left it behind.
- Aliases are now freed all the time. Marking each freed one as stale would cost every block a round trip once the counter had wrapped. So only aliases that return within ten minutes are marked.
- A receipt that goes straight to the proposer names its set with no second signature, since the link is authenticated. Only collected receipts pay for one.

**Failures.**

- `AnnounceRoot` was at first not noted as an announcement on its link, so its alias was never marked. The ported test of overtaking pieces found that.
- Custody's messages at first shared one ordered queue with the live path's. With one liar among ten (`swell search --dump 10000044`), a capped proposer's Announce left up to 5.7 s late, behind
  some 800 messages. They now have a queue of their own, and are numbered as they leave.
