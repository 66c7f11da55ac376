# N-bounds8: with few descriptors, a slow flood of half-written requests keeps the chain from connecting

Left by the fix of [C12](bug-C12-strangers-starve-the-api.md).

**How it showed.** A node had 1,024 descriptors, and was paused for 0.5 s. One process made 6,600 connections a second, and sent one byte on each. From then on the chain's new connections took 0.7 to 5.8 s.

**Cause.** The lobby gave each such connection 10 ms to finish its request. It had 64 places, so it closed 6,400 a second at most, with its cores idle. While it is behind no stranger is served either, so it never caught up.

**Fix.** The time in the kernel's queue counts towards the 10 ms (`least_age` in `http/lobby.rs`). So the lobby's size no longer limits its speed. The same process then made 19,700 connections a second, and none of the chain's took over 0.03 s.

**Test.** `a_small_lobby_does_not_wait_for_strangers_…`.

**Cost.** One more system call for such a connection in a flood, and one `unsafe` block. It is for Linux only.
