# C20: callers that are not polled hold up the node

**Who found it.** A tester.

**How it showed.** With 2,000 connections that had no token and pipelined `/healthz`, a publish took 5 s. A chain that put 3,000 `verdict`s into a buffered stream froze its node for good.

**The cause.** The network thread's inbox had 256 places, and a freed one was kept for the next waiter until that was polled. Callers that nobody polled came to hold them all, and the node's own workers queued behind them. The permits for blocking jobs and the lock for scrapes were handed on in the same way.

**The fix.** Nobody waits for a place in the inbox. It is bounded by those who fill it: a caller has one errand, and takes it back from a long queue if it gives up. Whatever takes a permit or that lock is polled by a task of its own (`unattended.rs`), and is still dropped with its caller's future.

**Tests.** `calls_that_are_kept_and_not_polled_leave_the_network_thread_to_others`, `…_leave_the_blocking_jobs_to_others`, and `callers_that_give_up_leave_a_bounded_queue`.

**What it cost.** One task for each publish, supply, set, list of known items, read of a chunk and scrape.
