# A crowd on cold relays was never served

**Found by** [a measurement of relays](../relay-cost.md#2000-children-a-core-missed). An independent test of stress found the cause.

**How it showed.** 2,000 children dialled three cold relays on one core within 4 s, with TLS. Half a minute later only the 32 on the origin were fed.

**Cause.** Sends wait in the loop's queue, which got 1 ms after each pass over the sockets, however long that took. Nothing limited handshakes. Children heard nothing, dropped their relays and dialled again. Connections were also accepted at nice 10, so on a full core dials timed out before their hello was read.

**Fix.** The queue gets as long as the sockets took, up to 100 ms. Servers accept on a loop of their own. A `Turnstile` lets callers in at a pace that follows the loop's lateness: relays first, then subscribers with no parent, then standbys.

**That ended the collapse, but feeding all took 30 to 50 s.** A profile put handshakes at about a fifth of the core, and sending at most of the rest. Two more causes:

- Each early child lacked up to 2 MiB, and was sent all that it had room for, in frames of its own. The turnstile's rounds waited behind that: in one run nine children came in during 8 s. A `Backlog` now sends such children a frame each in turn, and gives way after every megabyte. With that alone, all were fed 19 s after the last arrived, in one run.
- A round let in four callers however long it took, and one if it was 200 ms late. So the children that were in kept the others out. A round now lets in one more for each 10 ms that the last was late, up to 48.

With both, the script held in three runs of three, with 99% fed about 15 to 20 s after the last arrived, on a heavily loaded machine. The core is full throughout, so a much slower one would still miss the 20 s.

**Tried and dropped.** With the turnstile but accepting at nice 10, one run had 3,298 connections dropped as silent; on the new loop, none. Twelve callers a round and a second of lateness fed about 1,870 where four fed 1,540 to 1,730, but 1,399 connections were dropped as silent. Later, falling back to one caller after a round 200 ms late failed three runs of six, and to four after 500 ms one of three: the frames make those rounds late, not the handshakes.

**Test.** `BacklogTest`, `TurnstileTest`, and `TransportTest.socketsThatTakeLongToReadLeaveTasksTheirShareOfTheLoop`, which fails without the longer turns. The script's control, 25 children a second, holds.

**Cost.** The hello has one more byte, and a server one more thread. An idle loop takes about 400 children a second. On a full core a subscriber may go without standbys until the crowd is in, and those that are in get their frames later.

## Still open on a slower core

In 0.5.1 the script failed once on a loaded machine, with 1,842 fed in the worst second, and held once, with all 2,000, minutes later. The relays' core is full either way.
The failing run differed by its moves: 2,435 from a silent relay to another, against 468, and 1,960 to the origin's line, against 829. Each move takes a child out of the shared frames, so it is then sent uncoded frames of its own.

**Tried and dropped.** We guessed that children move because a relay may state no interval over 400 ms. In the simulator, at four times the cost of a message, 720 children made 302 moves in 4 s, and 289 with a limit of 800 ms.
Nearly all of those were to a parent that was ahead. That rule is the next place to look.
