# Wire version 5 on separate machines

## The questions

One machine of 32 cores is saturated by about 250 nodes, and it can only imitate a power cut. The last figures from separate machines are [of wire version 3](wire-3-on-machines.md), and both the live path and the disk have been redesigned since.

| question | the smallest cluster that answers it |
|---|---|
| Does a real power cut under load lose anything confirmed, or cause a second signature, in disk format 6, with short blocks too? | six small machines, and one for the clients |
| Does `sixteen` take 0.45 s on separate machines? It took 7.2 s, where one machine took 0.31 s | 25 machines of 8 cores, as the target says |
| Do 2,000 followers that know three of 100 validators get blocks within 0.3 s of them, and recover within 12 s when 30% die? No crowd above a few hundred has run to its end | enough cores that the machines are not the limit; a smaller crowd on the 25 shows how many |
| Does `tidewater` take 1.72 s, and 1.80 s in a storm? Does `full-links` take 0.45 s among 1,000? | 250 machines of 4 cores, for a few minutes |
| Added after the runs at full size, which were slower than those of wire version 3: are these machines worse, or is the code? | 400 validators on 100 machines of 4 cores, which is as crowded, with three builds in turn |
