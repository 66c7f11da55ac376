# N-fetch4: a rescue crawls over long round trips

**How it showed.** Seed 6300737 of the search, in one draw: a client waited 13 s for 0.6 MB, of which the proposer's restart took 7. Bulk TCP had made its round trips take about 1.4 s.

**Cause.** A starved fetch began each holder at 16 chunks, and let it owe more only by what it had delivered in the last 0.4 s. That was forgotten before the next request was answered, so it never grew.

**Fix.** Each holder may owe an equal part of the window from the start (`transfers/fetcher/rescue.rs`). Among many claimants that is still 16 chunks. The same draw takes 10.3 s, and seeds 1 to 20 keep the promise.

**Test.** `scenarios/links/fetch-behind-a-long-queue.toml`.

**Cost.** More chunks may come twice at the end of a starved fetch that has few holders.

**Little room is left.** After a later change this draw took 12.3 s, and after further ones, not made for it, under 12 s again, as do seeds 11 to 22. The restart takes 7 s, and the fetch about four round trips of 1.2 s,
since a window is 400 ms of the downlink whatever the round trip.
