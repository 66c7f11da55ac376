# N-audit5: a failed read of `aside` was taken for its loss

**How it showed.** By reading. After one failed read at the start there was no fault and no retry, and the next header deleted or overwrote the file. The node vouched for no peer for some slots, and could not remind a signer of its block.

**Fix.** The file is unread like any other: a fault, left as it is, and tried every second. Its headers then join those that the protocol has. If it goes out of date meanwhile, the empty file `aside.partial` says so to the next start.

**Tests.** `headers_that_are_unread_are_a_fault_…`, `a_list_of_headers_that_is_read_late_…`, `headers_that_were_set_aside_and_are_unread_…`. The store's sweep of failures now reads the file too.

**Cost.** One more file, which 702784d ignores as it does `aside`. A bad sector there is a fault until the file is deleted.
