# N-api6: a process with no token holds up `/metrics`

**Who found it.** A tester.

**How it showed.** With pipelined scrapes on 1,900 connections, one that showed the token took 9 s.

**The cause.** The lock for scrapes was handed to strangers that are polled only in their turns.

**The fix.** That of [C20](bug-C20-callers-that-are-not-polled.md): a scrape is polled by a task of its own.

**Tests.** `strangers_that_scrape_do_not_hold_up_the_token`.

**What it cost.** See C20.
