# C410: two waits never end before a chain has told a slot

**Found by** three tests of real nodes, in the full CI.

**How it showed.** Two of three validators were ready at a launch, and refused to publish slot 0. A node beside voters with new disks never became ready.

**Cause.** An inquiry has no start while the slot is a guess. So a launch was not recognised, and no voter's gap closed. The chain was waiting for the block, or for readiness, before it told a slot.

**Fix.** While its slot is a guess, a first host signs if its inquiry looks like a launch, and its disk stays new. A node is then also ready beside open gaps. Their votes still count for no slot until those voters are told one.

**Tests.** `by_default_a_chain_that_outruns_its_estimate_still_has_ten_minutes`, `a_witness_that_stops_keeps_a_header_that_its_custody_lacks`, `an_old_disk_loses_a_chains_withdrawn_set_though_its_peers_have_new_disks`.
