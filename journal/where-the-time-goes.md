# Where the time goes

## The question for many machines

**Where does the main job's time go with the brief's table of 10 GB on as many hosts as can be had, through a rewrite, a killed relay, a frozen relay and a killed leader?**

The brief's 5,000 hosts would need 35 TB of memory. The most that can be borrowed is 2,048 cores with 8 TB. A host needs 7 GB in a rewrite, so that is about 1,000 hosts, and one machine of 32 cores holds under twenty.
A table of this size has run on 100 hosts, and 1,000 hosts have held only 1 GB. The tail of a swarm, and a relay that loses a hundred children in a download, show only at that size.

A rehearsal with twelve hosts comes first, to see that four of them fit on a machine of 8 cores, 32 GiB of memory and 32 GiB of disk.
