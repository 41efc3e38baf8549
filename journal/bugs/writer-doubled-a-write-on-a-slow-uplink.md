# A `Writer` on a slow uplink sent a large write to every origin

**Found by** an independent test of the clients, as a lead.

**How it showed.** At 12 Mbit/s a write of 15 MB, which needs 10 s, took 26 s of its 30, and the link carried 40 MB.

**Cause.** `Line` took an answer for late if it needed longer than at 10 MB/s. The copies to the other origins then shared the same uplink. The timeout also counted the transfer.

**Fix.** A ping follows each piece of a call that has several. Each echo restarts the wait, by 400 ms at most, and on a first try gives that time back to the default timeout. Origins of 0.2.0 have the same code to echo pings, so the protocol is unchanged.

**Tried and dropped.** Watching the channel's pending bytes was weighed: they only show what the kernel or a proxy has taken.

**Test.** `SlowUplinkTest`. It also checks that a transfer which stops halfway takes another way. With three real origins on busy cores, the 15 MB took 14.6 s and 20 MB at 12 Mbit/s, and 42 s and 15 MB at 3 Mbit/s.

**Cost.** A path that breaks during a call of over 64 KiB is left 400 ms later. One that carries 160 KB/s is not left for a faster one. A slower link, a retry, a timeout that the user set and the connector's 10 s for a try count the time as before. A write that has arrived and is slow to be saved is still copied to another origin.
