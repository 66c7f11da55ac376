# N-disk7: a volume that was mounted late lost the headers that it had

**Found by** a tester.

**How it showed.** A peer started a second before its volume was mounted. It used the volume's custody, and vouched for the wiped proposer of a block there, which signed the slot again.

**Cause.** On taking up another directory, the store wrote what this process remembered over its `aside` and its traces, and read neither.

**Fix.** Both are read first. What is new goes to the protocol as a late read does, and is in whatever is written meanwhile.

**Tests.** `a_directory_that_comes_late_keeps_its_traces_and_its_headers_and_tells_them`, in the lab's `storage/traces.rs`.

**Cost.** None. Until the volume is there, the node answers as one that has lost its disk.
