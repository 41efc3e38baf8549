# A leader is changed needlessly on a lossy link

**Found by** [the runs of 5,000 subscribers](../five-thousand.md#elections-that-nobody-needed).

**How it showed.** Five hand-overs in 18 minutes. In the simulator, a leader that loses 2% of its packets is replaced before any write has waited 30 ms.

**Cause.** A link is judged by its late pulses alone, whether or not writes wait. The simulator shows this; that it caused the real hand-overs was not shown.

**Fix.** None, and none was built. Handing over only once commits are slow would replace a truly lossy leader later, and that [already comes too late](lossy-leader-of-five-replaced-late.md) on some seeds.

**Test.** `SicknessTest.aSlightlyLossyLeaderStaysWhileWritesArePrompt` is expected to fail.
