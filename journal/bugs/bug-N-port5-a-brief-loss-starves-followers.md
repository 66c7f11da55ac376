# N-port5: after a brief loss, a validator that proposes often starved its followers for good

**Who found it.** A tester.

**How it showed.** Four validators published 400 kB every 400 ms. One lost 40% of its packets for 3 s, and then believed in 5 to 9 Mbps for minutes. Its follower lost a third to three quarters of all new blocks.

**The cause.** A node whose turns are under 6 s apart is always capped, and so sends no train. What it sends to followers keeps below the estimate, and so could never raise that.

**The fix.** If a node has been capped for 10 s, has a backlog, and no train has borne its estimate out, it goes back into startup (`Prober::review_cap`). Its live blocks are then offered twice the estimate, and that rises by what they show.
In two runs it had 21 to 23 Mbps 10 s after the loss, and the follower got every block.

**Test.** `a_node_that_is_always_capped_recovers_…`, in `capacity/tests.rs`.

**What it cost.** If the link has really become slower and followers keep it full, live blocks overfill it for about 0.4 s, after 4, 8 and 16 s and then once in 32 s.
