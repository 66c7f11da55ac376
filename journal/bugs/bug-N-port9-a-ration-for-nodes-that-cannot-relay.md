# N-port9: a block with a recipe was 6 s late behind NAT (narrowed)

**Who found it.** A tester.

**How it showed.** Two of four had no address, and the proposer sent most of its block ahead just before it. Those two had it after 6.2 s, and not 0.4. So it was with a compressible block among eight, with two down.

**The cause.** The only other validator with an address had the block from the proposer alone, so it rationed it: each asker got a part to relay. But two nodes with no address cannot link.

**The fix.** A node does not ration if none of its witnesses has an address. The tester's cases now take 0.6 and 2.3 s (real).

**Test.** `scenarios/items/one-relay-for-all-behind-nat.toml`, which took 6.4 s and takes 3.1.

**What it cost.** Such a node may send each of them the whole block, as it does a plain one.

**What is left.** That scenario still misses the 2 s, and takes 6.5 s on 4 seeds of 22, as it did on 20 (simulated). That was not traced. Test: `known-issues/N-port9-a-lane-behind-nat-and-a-recipe.toml`.
