# Aggregate certificates, on request

## The problem

A certificate of Ed25519 receipts has about 100 bytes for each signer. A DAG puts hundreds of certificates into each vertex, so it needs them small and quick to check.

## What we chose

| option | outcome |
|---|---|
| Replace receipts with BLS signatures wherever the set has the keys | Not built. Every validator would sign every block with BLS, wanted or not. Custody, the disk format and `wait=dispersed` would each need a second form |
| Send a BLS share with every receipt | Not built, for the same CPU |
| Sign a share only when somebody asks | Built. A chain that wants no aggregates pays nothing, and custody is untouched |

A share is signed after custody has signed the block's receipt, so it promises the same. Signing and pairing are jobs that the driver runs off the network thread.
The price is a request to each signer, which a proposer sends while its block is still on the way.

- **Signatures are in G1 and keys in G2.** Signatures travel and are made often, and keys sit in the roster.
- **The statement names the set's fingerprint,** since the bitmap means nothing under another roster.
- **The proof of possession also signs the Ed25519 key.** Otherwise a validator could copy another's key and proof, and have that one's shares count twice.
- **Only sums are checked.** A sum that fails is bisected, and the senders of the false parts are banned.
- **In a large set each aggregate covers one lane.** Aggregates with a signer in common cannot be added. The heaviest of each lane is taken first, so a liar displaces an honest collector only with more stake.

## What we got wrong

The entry's field was first called `bls_key`. Scripts that pick keys out of a roster with the pattern `key = "…"` then found twice as many. It is now `bls`.

## Figures

At 1,000 validators, with about 700 signers chosen at random, a certificate has 315 bytes with its header. Reading and verifying it takes 3.8 ms:
the least of 50 runs, in a development build on a busy machine. With four validators it has 193 bytes.
