# Overload on separate machines

## The questions

One machine of 32 cores is saturated by about 250 nodes, and has neither the steal nor the 16 lanes of [the runs that collapsed](wire-5-on-machines.md#the-full-size).

| question | the smallest cluster that answers it |
|---|---|
| Do the changes against overload hold where machines differ in steal, and nodes have hundreds of links? What is left to mend? | 400 validators on 100 machines of 4 cores, where `full-links` left pairs undelivered in every run |
| Does every accepted block of `full-links` come among 1,000, with bounded links? | 250 machines of 4 cores |
| Do `tidewater` and its storm take under 2 s over all pairs, and where does the time go now? | the same |
| What breaks next, with 2,000 validators or sixteen proposers? | the same machines, while they are there |
