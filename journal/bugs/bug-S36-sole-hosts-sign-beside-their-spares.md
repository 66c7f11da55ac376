# S36: hosts whose spares were stopped cleanly sign beside them (open)

**Found by** the test of the fixes of S31, S34 and S35.

**How it showed.** Two of four validators stopped their spares cleanly, and then their site, which had a third. The spares started and took over beside the fourth. The site returned in a partition, and both processes of a key signed one slot.

**Cause.** A disk whose spare has stopped is sole, and is not retired at its own stop. Its release makes the spare's disk active, so each pair votes for itself.

**Fix.** None. After a takeover, start the old hosts only once they can reach the other validators.

**Test.** `tests/bugs/moves/hosts_whose_spares_were_stopped_cleanly_sign_beside_them.py`.

**Cost.** None.
