# N-seal6: a wiped node signed again because an upgraded peer showed no spans

**Found by** a tester. It came with the fix for [N-use5](bug-N-use5-one-false-slot-stopped-nodes-behind-nat.md).

**How it showed.** A wiped node replayed old slots beside one peer that lagged too. The only other was far ahead, and had pruned the node's block under `1192605`. The node signed that slot again.

**Cause.** Any peer of this release was taken to have shown all that it had ever seen.

**Fix.** That is so only if its trace of the node reaches back before the node's live slots.

**Test:** the last two cases of `one_peer_with_a_false_slot_does_not_stop_a_node_behind_nat`.
