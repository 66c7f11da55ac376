# N-fetch6: 64 false claims keep out the holders of parts

**How it showed.** Among 250, eight honest nodes held exactly k chunks. Each of 83 liars claimed nearly all of those, and one chunk of parity that nobody else did. The block did not come in 12 s (scripted).
Nor did it if the liars claimed too little for a fetch to begin.

**Cause.** A lookup keeps 64 claims, and the only claim to a chunk goes last, even after it has failed. Every liar had such a chunk, and no honest holder did. The backstop tries only the claims that are kept.

**Fix.** Liars can outbid a true claim by any rule. So a lookup that has dropped a claim, and is still short when all have been asked, keeps every claim (`holders.rs`).
Eight for whole blocks and eight for custody may do so, in turns of 6 s. A lookup has further turns ever more seldom, so that hopeless ones come to rest.

**Tests.** `false_claims_that_…` in `swarm/tests/seeking.rs`, and `only_a_few_lookups_…`.

**Cost.** A claim to 16 MB takes under 4 kB, so all sixteen with 333 liars take 20 MB.

**Weak point.** Where clients wait for over eight roots, all so attacked, each further eight wait 6 s more. A run found a limit that needs no liars:
all clients' lookups share 200 questions a second, so in 12 s each of 249 links can be asked about ten blocks at most. Of 12 or 24 scattered blocks, 9 or 10 came in time, and 8 to 11 beside false claims (scripted).

**More questions.** When those 200 are spent, a client's lookup that is 3 s old may ask the links that it never has from a second budget: half of the overhead's rate, so an eighth of an idle uplink.
That is one question for each root and validator at most, so silent peers and new links cannot keep it in use. On 20 Mbps, all of 16 and of 48 blocks now come in time, and 55 of 64. Test: `many_scattered_blocks_have_enough_questions`.

**What is left.** The limit now grows with the uplink, and is still open. It is lower while live blocks flow, when the second budget is 1% of the uplink, and hardly raised while the node's upload is capped; neither was measured.
A question about many roots at once would lift it, and needs a new message. Test: `known_issue_n_fetch6_…`, with 80 blocks.

**Since then.** The second budget charged each question as if it carried a header, though one for an old block names only a root. It now counts their bytes, and all 80 come in time.
The limit that remains is that of [N-seek2](bug-N-seek2-hopeless-roots-take-every-question.md).
