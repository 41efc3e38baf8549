# The targets at their real size

One machine of 32 cores holds a few dozen hosts, or under twenty with 10 GB. Three questions need more.

## The questions

1. **Does the brief's rig hold?** That is 1,000 hosts and a table of 1 GB, through a rewrite, a relay that dies with 100 children, and a killed leader.
   The hosts need a terabyte of memory between them. The least that gives each two thirds of a core is 84 machines of 8, with three origins, nine relays and a driver.
2. **Does the harder target hold at its size?** That is a billion rows and 400 GB on table servers, at 20,000 changes a second, with a host for every slice.
   Three copies take 405 GB of memory, and each host 14 to 17 GB. It waits for builds on the servers, as no origin's disk holds such a build.
3. **Does it hold for the whole fleet?** That is 5,000 hosts in three regions, with small tables at the full rate, losing a relay in a rewrite, then every relay, then the leader's region.
   Only that many fill the origins' links and need stand-ins. In a rehearsal of 30, a host with no optimising compiler took 260 MB and up to a fifth of a core, so 25 fit on a machine of 8 cores.

Each is first rehearsed on a dozen or two machines that carry the same load as in the large run. One machine cannot stand in for that: a host of 100 million rows and six servers need more disk than it has free.
