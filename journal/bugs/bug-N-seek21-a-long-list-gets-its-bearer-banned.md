# N-seek21: a liar could have an honest validator banned by one behind NAT, or the reverse

**Who found it.** Reading the code of the optional messages with a liar in mind.

**How it showed.** A link passed on a ListVia or ListedVia of 16 kB, whatever was in it (scripted). A liar can size that to fill the longest packet.
With an acknowledgement beside it the bearer's packet is too long, and its receiver bans the bearer. That was not run on real processes.

**The cause.** These are the only messages whose bytes are passed on unread, and nothing bounded them.

**The fix.** A body of over 1,024 bytes is dropped. An honest one has 1,005 at most.

**Test.** `no_link_passes_on_more_than_a_list_can_take`, in `swarm/tests/liars.rs`.

**What else was tried.** The fuzzer sends any optional message, but cannot guess a salt, a root or a signature. So that file has a validator that garbles its own and repeats those of others, while disks are emptied in turn.
On 40 seeds nothing panicked, no honest node was banned and no block was lost. It had the tags 128, 146, 150, 155, 156, 160 to 164, 170 and 171 to work with. Those of followers (145, 147 to 149) and 151 to 154 were only read.

**What it cost.** Nothing.
