# C468: a second `swell guard init` lost the key's enrolment

**Found by** the test of the operator's tools.

**How it showed.** After the manual's restore of etcd, the key's next takeover took 25 to 30 s, not 5.

**Cause.** `init` deletes the enrolment, and only the process that had made it wrote it again. After any restart, nobody did. The next process took itself for the key's first guarded one, and waited 22 s.

**Fix.** A process also writes back the enrolment that it has read.

**Test.** `test_a_new_id_keeps_the_enrolment_of_an_earlier_process`.

**Cost.** None. If no process of the key runs during `init`, the next start still waits once.
