# Large writes killed relays

**Found by** two independent tests, one of the stream and one of stress.

**How it showed.** Forty subscribers came back after missing a write of 16 MB, and their relay ran out of its 512 MB heap. Three such writes in a row did the same with no fault. Origins run the same code.

**Cause.** An answer of history held at least one whole batch, and was encoded for each child before it waited for its turn. Only requests for many *changes* were ever told to wait. The live stream also encoded a copy for a child that it served alone.

**Fix.** No message holds a large batch any more. On both planes a parent cuts slices from its one copy as each link takes them. Answers share 16 MiB, and live frames that are made for one child share 48 MiB. At most 16 reads wait for the disk or upstream, whatever they ask for, and reading a large batch again for its next slice is paced. A child assembles into one array of the final size, and fetches one large batch at a time. Sealing makes several copies, so it refuses a batch of over 4 MiB.

**Tried and dropped.** At first the 48 MiB also bounded frames that children share, and sockets took 16 KiB at a time. With 2,000 children on a full core, relays then fell seconds behind and stayed there. Going back to 64 KiB did not cure that; giving children that share frames their 256 KiB again did, in one run.

**Test.** `LargeWriteTest.aRelayHoldsNoCopyForEachChild`: without the fix 80 MB wait in a relay's links, and the limit is 8. On real processes the three cases that first showed the bug hold, with a heap of up to 150 MB in the two that measure it. A relay of 1 GB also brought two such writes to 300 stream clients, in 105 s. Just before the fix two of them killed the relay, and the third took its heap to 532 MB.

**Cost.** New messages on the stream and history planes. A large batch took a round trip for each slice of history, [until that was mended](far-node-fetched-a-slice-a-round-trip.md). Catching up across a batch of over 4 MiB uses no swarm, so a crowd shares each relay's 32 MiB/s for that stretch.
