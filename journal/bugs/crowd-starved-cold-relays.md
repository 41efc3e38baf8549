# A crowd on cold relays was never served

**Found by** [a measurement of relays](../relay-cost.md#2000-children-a-core-missed). An independent test of stress found the cause.

**How it showed.** 2,000 children dialled three cold relays on one core within 4 s, with TLS. Half a minute later only the 32 on the origin were fed.

**Cause.** Sends wait in the loop's queue, which got 1 ms after each pass over the sockets, however long that took. Nothing limited handshakes. Children heard nothing, dropped their relays and dialled again. Connections were also accepted at nice 10, so on a full core dials timed out before their hello was read.

**Fix.** The queue gets as long as the sockets took, up to 100 ms. Servers accept on a loop of their own. A `Turnstile` lets callers in at a pace that follows the loop's lateness: relays first, then subscribers with no parent, then standbys.

**What is left.** All are fed in the end, and stay fed: in two runs, about 30 and 50 s after the last arrived. The first had the final code. The script asks for 20 s and still fails, so it stays in `known-issues/`. The relays' core was full throughout, on a busy machine, and about three fifths of it went to the children that were in.

**Tried and dropped.** With the turnstile but accepting at nice 10, one run had 3,298 connections dropped as silent; on the new loop, none. Twelve callers a round and a second of lateness fed about 1,870 where four fed 1,540 to 1,730, but 1,399 connections were dropped as silent.

**Test.** `TurnstileTest`, and `TransportTest.socketsThatTakeLongToReadLeaveTasksTheirShareOfTheLoop`, which fails without the longer turns. The script's control, 25 children a second, holds.

**Cost.** The hello has one more byte, and a server one more thread. A loop takes at most 400 children a second. On a full core a subscriber may go without standbys until the crowd is in.
