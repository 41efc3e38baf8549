# A table fills the origins' links, and a healthy leader is deposed

This one is not fixed.

- **Found by** [the run of 10 GB on 100 hosts](../hundred-hosts.md), in which the leader changed three times with no fault. Nothing is lost.
- **How it shows:** In the simulator, three builds change the term on links of 5 and 10 Mbit/s, and not on 20, 40 or 100. That is one seed.
- **Likely cause:** Pulses share a link's queue with the table. One block of 128 KiB takes 105 ms at 10 Mbit/s, and a leader may be about 100 ms late. The real links were far faster, so loss in a short queue may have been the cause there. This simulation has none.
- **Tried:** Holding every transfer at the throttle's floor, a tenth of its window, from its first block on. The term still changed at both rates, so no earlier back-off would end it.
- **Left to try:** Smaller blocks, which are part of the wire and disk formats.
- **Test:** `FullLinkStoriesTest.evenWhereOneBlockTakesLongerThanAPulseMayBeLate` is expected to fail.
