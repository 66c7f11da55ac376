# N-sign1: a node withholds slots that it never signed

**Found by** reading the promises. They had gained this as an exception, with the fix for [W16](bug-W16-a-warning-named-no-slots.md). It is a bug: a node that is vouched for may sign any slot.

**How it shows** (scripted). A node signs every fourth slot of a false future, and restarts. When those slots really come it withholds some of those between, too.

**Cause.** Peers keep four spans for each signer, and a span does not say which slots inside it were signed. A liar can also pair two true headers, and so take the turns of one retention before the later.
With right clocks, and a chain that does not go back, only a block that went out early can end a span beyond the current slot.

**No fix.** A false future may have any number of headers, and peers' room is bounded. A peer that has pruned them can either warn of slots that may be unsigned, or keep silent about some that were signed, which was W16.
Nor can the node let other witnesses outvote a lone span: the one peer that saw a header may be honest, which was W17. Its own guard proves nothing, since the disk may be an old copy. A lost turn is the lesser harm.

**Test,** expected to fail: `known_issue_n_sign1_…`, in `swarm/tests/signing.rs`.
