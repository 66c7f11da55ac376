# C31: a large buffer started a pool of threads

**Found by** the test in the field.

**How it showed.** A node near its limit on threads aborted at its first block of 16 MB.

**Cause.** `Spare::map` touched huge pages in a parallel loop. On the API's thread that starts rayon's global pool, which panics if it cannot have its threads.

**Fix.** Outside a pool, the loop is plain.

**Tests.** `crates/codec/tests/no_threads.rs`.

**Cost.** On the API's thread, a new buffer's pages are cleared by one core. Buffers are reused.
