# N-sign7: the guide asked for a retention between keys that are replaced in place

**Found by** reading the documents beside those of `1192605`, which ask only that a leaver stay up.

**How it showed.** The guide and `roster change` said that a leaver whose address goes to a joiner has to stop, and so that a retention must pass before the next one does.

**Cause.** It does not have to stop. On another port it dials its peers, and serves its custody as one behind NAT does.

**Tried,** on real nodes. All four keys of a network were replaced in place, one in every six slots, or all at once. With the leavers on other ports, the joiners got all eight earlier blocks, as they do with `1192605`.
With the leavers stopped they got none, and said *missing*. No release has promised otherwise.

**Fix.** The guide asks what it did before, and says how.

**Test.** None: the program has not changed.
