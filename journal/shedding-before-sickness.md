# Shedding before sickness

With every relay lost, an origin found its link's limit by filling it. It shed hosts only once a delay had stood for 150 ms, and Raft calls a link choked at about 100.
So the leader left, its hosts moved to the next origin, and that one choked. [The bug](bugs/losing-every-relay-stopped-writes.md) has how it showed.

## The rule

Raft's round trips cut what an origin sends to hosts, and its link is not blamed until that has had its chance. [The internals](../docs/internals/stream.md#subscribers-at-an-origin) have the numbers.

| Option | Verdict |
|---|---|
| One bucket of bytes that every frame must pass | Not built. Frames that wait for it are as late as those that wait for the link, so hosts must be shed all the same. And a false alarm would delay every host, where shedding delays only some |
| **Every table cuts by a third on one signal, and the tables divide one allowance for catching up** | Chosen. It acts as one budget, and no table's loop waits for another's |
| Raft's existing signal, the least delay of 100 ms | Too slow. At one and a half times the link, a queue chokes in 200 ms. A second signal takes the least of 25 ms |
| Raft's signal alone | Not built. It also rises when cores are short, and hosts shed for that once went to stand-ins as starved as their origin. Some child's acknowledgement must be late too |
| A floor of one child a table at the first sign | Not built. One stand-in cannot feed a thousand hosts. The first sign goes down to one in 16, and only a delay that stands goes down to one |
| Excuse the link for as long as any host can be shed | Not built. A lossy link shows no queue, so nobody would be shed, and the leader would stay for the whole outage. The excuse ends after 10 s, and 5 s pass before the next |
| A higher priority for Raft's thread | Not built. It needs a privilege that containers lack |

## What failed on the way

The script has 90 hosts of three tables, links of 18 Mbit/s and seven cores for everything. Each row is one run, and has the changes of those above it.

| | Longest write, s | Elections | Called itself sick | Hosts current at the end |
|---|---|---|---|---|
| Before | 19.2 | 2 | 12 | 5 |
| The cut, the excuse, and rounds spread out | 0.3 | 1 | 2 | 43 |
| Stand-ins keep 5 s of log | 0.6 | 1 | 1 | 90 |
| Catching up grows slowly after a cut | 0.2 | 0 | 0 | 90 |

- **Stand-ins held one second of log in memory,** and these have no disk. A host that needed longer for its first handshake found nothing there, and went back to the origin for seconds of log.
- **Those hosts choked the link again.** Their allowance doubled every 73 ms, and word of a queue takes about 100.
- **A crowd need not form a line.** In the simulator 20 hosts each lacked little, all were let in, and their live frames alone were too much. So eight newcomers in quick succession count as a crowd too.
- **A link that was not full still looked lossy,** on one simulated seed of six. A round that takes the link over 20 ms makes two pulses arrive together, as a lost packet does. So rounds are spread out, and each such pulse cuts too.

## Cores

Answers to those in line took up to a third of *each* table's loop, so ten tables could take over three cores. They now share one.
A leader with 200 in line is also given half a second of silence. Neither was measured at full size here.

A profile of an origin with 200 hosts of ten tables and no relay, from before these changes, had 14% of its samples of Java in rounds of frames and 7% in admission's looks. Vouchers were under 6%.
So most of the rise goes on the links that it feeds, of which there are at most 1,000 however large the fleet. Encoding alone was 11%, once for each slice in each group of a round. Groups are now made by slice, or spreading them out would have tripled that.

## What it costs

- For up to 10 s after a crowd arrives, a leader whose link is truly bad stays, and one that freezes is replaced after 500 ms and not 80. A killed one, or a sick disk, is replaced as before.
- Shed hosts are about half a second stale for a minute, although the link may have had room for more of them.
- A host that has just moved to an origin, or that stands in, keeps up to 4 MiB of log for each table, within the tables' share of the heap.
- With no crowd and no line, as when the rate of changes rises under hosts that an origin already feeds, shedding still waits for a delay that stands. The leader may then change first.
