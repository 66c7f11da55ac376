# M102: a starved node waits for seconds after its CPU returns

**Found by** the study of short CPU, which stopped one real node of twelve for 93% of the time.

**How it showed.** The node had its last blocks 4 to 6 s after the steal had ended, and was idle for most of that time.

**Cause.** The delays of the shortage added 3 s to the timers of blocks that lacked a few chunks. Meanwhile their providers retired them, and ignored Extra.

**Fix.** That lag ends with the shortage. A block that then gains nothing asks for its deficit at once, and by name after 0.6 s.

**Test.** `a_starved_node_has_all_blocks_soon_after_its_cores_return`.

**Cost.** A few more requests for deficits. A first fix also had providers keep such a node's blocks. The test of starved validators showed that this slowed healthy nodes, and it was taken out.
