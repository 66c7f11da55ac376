# Fetching by root

## The problem

A client asks for a root, and the root alone checks the chunks. Yet every step of a fetch was tied to a
*(slot, root)* pair: the table of headers, the search, the claims, the requests and the reads from disk.
Any proposer can sign any root for its own slots, so an attacker chose those pairs. Two probes on real processes showed it.

| attack | before | now |
|---|---|---|
| A proposer has a block certified as its slot's third root, and then signs 14 roots that a client is waiting for into the same slot | never: 404 for all 20 s, while two nodes served it | 0.5 s, as without the attack |
| One key signs an honest root for 18 of its slots, and claims them one by one | 14.8 s, where 12 are promised | 0.01 s; 0.07 s without the attack |

Each is one run. Looking for more of the kind, we found two, and each now has a test that failed first:

- Chunks that were saved under different slots never added up, even on one disk. A proposer with two slots
  could leave k chunks with honest nodes and no way to get them.
- A search keeps 64 claims. Liars that answered first filled it, and the honest claim was dropped as a copy and not
  asked for again for 6 s or more, even after the liars had failed. Now a failure makes room for it at once. With 90 liars among 100
  validators the fetch still takes 6.4 s (simulated); of the old code we know only that it took over 4 s.

A false length is not a case: the root binds it. The store's limits are for each block, and it already read by root.

## Options

We reasoned about these, and built only the last.

1. **Try a root's slots side by side, or in a better order.** It needs no change between peers. But it fetches the
   same bytes several times, and chunks under different slots still do not add up.
2. **Raise the limit of 16 roots, or push out the oldest.** Any limit on a slot is one that its proposer can fill, and
   pushing out a header would drop custody that was signed for.
3. **Make a holder accept the asker's header.** Then no names need translating. But peers could fill a holder's table,
   and could get round a proposer's upload cap by asking for its block under another slot.
4. **One transfer for each root, whatever its slots.** This is the cleanest. But a live block needs its slot's lanes, and the same
   bytes can be live in two slots at once.
5. **Searches, claims and reads are for a root; lanes, saves and receipts are for a slot.** No message changes its format.

## What follows from it

- One header is enough for a fetch, so a requested root is never refused because of its *slot*. It gets another header only if
  that has twice as long to live, so it has about seven at most. Keeping only the first would let an attacker give us one that is about to
  expire, again and again.
- The table has one limit, of 4,096, and only a node's own clients can reach it. A slot's first two roots are never refused.
- The rules for trying one slot after another are gone.
- A header alone can now make nodes rebuild a block that they hold, and save it under the signer's slot. That costs no more than
  the block that the signer could have published there.

## Wrong guesses

- We first meant to serve a live block only under its own slot. But a search has one header, and the attacker may have chosen it;
  it could then have stopped the repair of an honest live block. So only Stop is tied to the slot, since otherwise a twin could end a subscription.
- If the slot under which a root is being fetched expires, the fetch starts again, and a lone holder makes it wait 4 s for its quota.
  That is within the promise, so we left it.
