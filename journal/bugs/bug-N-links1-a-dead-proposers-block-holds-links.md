# N-links1: the search for a dead proposer's block holds links that have no use

**Found by** the scenario `attacks/dead-proposer-dial-storm`.

**How it showed.** Among 400 validators, one had 203 links where 200 are allowed. At 2e02cc78 the same one had 198. The median had not risen.

**Cause.** That validator had 108 standing links, and 84 more for its coming turn. The other 11 came from the search for a block whose proposer had died.
Every node dialled a stranger each second. Each stranger offered a part, as everybody had one, so both ends kept the link for 4.5 s.

**Fix.** In a large set, if most contacts have a part and look for the rest, and nobody offers the whole, such a link is kept for 2 s.
A node with over 128 links, which reach over a third of its set, dials only every 8 s for a root that most contacts look for too.
That second rule alone left the peak at 203. With both, this validator has 195 links. Another has 197, as it had before the fix.

**Test.** The scenario, unchanged.

**Cost.** When everybody looks for a block, a node with that many links is slower to find a lone holder by itself. Nothing changes in sets of up to 128.
