# The targets at their real size

**All three ran, with no lost change or wrong answer. Most of their times miss, and with 5,000 hosts the loss of every relay stopped writes for 44 s.**
[The benchmarks](../docs/benchmarks.md#large-fleets) have the figures. The runs took 98, 249 and 515 core-hours, and their rehearsals 40.
Two later runs tried a mend of that, for 84 and 167 more. It held with 2,016 hosts, and has not run with 5,000.

One machine of 32 cores holds a few dozen hosts, or under twenty with 10 GB. Three questions need more.

## The questions

1. **Does the brief's rig hold?** That is 1,000 hosts and a table of 1 GB, through a rewrite, a relay that dies with 100 children, and a killed leader.
   The hosts need a terabyte of memory between them. The least that gives each two thirds of a core is 84 machines of 8, with three origins, nine relays and a driver.
2. **Does the harder target hold at its size?** That is a billion rows and 400 GB on table servers, at 20,000 changes a second, with a host for every slice.
   Three copies take 405 GB of memory, and each host 14 to 17 GB. It waits for builds on the servers, as no origin's disk holds such a build.
3. **Does it hold for the whole fleet?** That is 5,000 hosts in three regions, with small tables at the full rate, losing a relay in a rewrite, then every relay, then the leader's region.
   Only that many fill the origins' links and need stand-ins. In a rehearsal of 30, a host with no optimising compiler took 260 MB and up to a fifth of a core, so 25 fit on a machine of 8 cores.

The second and third were first rehearsed on a dozen or two machines that carry the same load as in the large run. One machine cannot stand in for that: a host of 100 million rows and six servers need more disk than it has free.

## The brief's rig

```sh
ROWS=1000000 FAULTS="relay-4:kill:2:3 leader:kill:2:7" benchmarks/machine.sh driver --subscribers 1000 --may-lose 24 --subscriber-mbit 200 \
  --script build,publish,steady:25s,rewrite:100,publish:one-wave,steady:15s
```

Each machine of twelve hosts had a link of 2,400 Mbit/s, and each host `-XX:ActiveProcessorCount=2`. One host a machine kept an exact trace, and the rest `--stride=200`.

| A host's mean seconds, until 90% served | The first load | The rewrite |
|---|---|---|
| Waiting for the upload and the build | 8.6 | 11.6 |
| Receiving at its link's speed | 11.4 | 11.6 |
| Waiting for chunks | **27.8** | **15.9** |
| Computing | 2.1 | 8.8 |
| Waiting for its budget, wave or disk | 1.7 | **11.1** |

- **The hosts' processors were the limit.** A load took each 20 to 22 s of processor, on machines that were 80 to 95% busy. The last tenth had a third of their cores stolen.
  Stolen time also cut a host's budget for staging, which has since been [changed](starting-a-host.md). That was not run again.
- **The relay had about 80 children, and not 100.** It was chosen by name beforehand, and the nine had 81 to 145. Kill the busiest next time.
- The leader handed over once before any fault, as its link was called choked while it sent no table.

## A billion rows

```sh
bin/rig harder --here ... --placed --rows 82500000 --small-rows 670000000 --large-idle 3 --slices 10 --hosts 12 --rate 20000 \
  --agent-every 0 --steady 20s --origin-flag=--wave-interval=5s --subscriber-flag=--read-every=200ms --patience 12m
```

There were five origins of 6 cores, 18 relays of 2, and hosts and uploaders of 8. Every machine had 24 GB of free disk and 1 Gbit/s.
Three of the four tables of 1 KB rows took one change a second, and the fourth 16,000. The rewrite was rolled forward over two million changes, which is minutes of log and not hours.

| Seconds | Upload | Build | Copy to a majority |
|---|---|---|---|
| Four first builds of 82.5 million rows | 32 to 54 | 13 to 29 | 34 to 46 |
| 670 million small rows | 28 | 66 | 29 |
| The rewrite's second attempt | 45 | 50 | 35 |
| The limit, from the links | 21 | | 10 |

- **The three steps run one after another, each at two to four times its limit.** Copies between regions were capped, which ee331ae1 has since eased. That was not run again.
- **A server's death fails the whole attempt,** and `publish` sends everything again.
- **The quiet table's worst second came with a needless election,** "against a late leader", while the busiest origin was at 85% of its cores. Commits of the large table took 178 ms in the median second, on a round trip of 70. Neither was traced.
- Some relays filled their disks, said so, and went on. A relay keeps two or more hosts' slices, of 9 GB each.
- A rehearsal at a tenth found that one death gave a region's last server all its parts, 19 GB of 24. Servers now take only what they have room for.
- Hashing a host's table took up to four minutes, and the report under 25 on 16 busy cores.

## Five thousand hosts

```sh
bin/rig harder --here ... --hosts 5000 --rows 100000 --rate 20000 --slices 10 --slice-caps --crowded --agent-every 50 --steady 15s \
  --origin-flag=--wave-interval=5s --subscriber-flag=--read-every=2s --subscriber-flag=--usage-every=5s --may-lose 500 --patience 150s
```

210 machines of 8 cores held 24 hosts each. The driver went on without up to 500 hosts, but all 5,000 ended with the right tables.
A first rehearsal with 30 to a machine and all of `caps` saturated its machines and never finished loading. So `caps` was sliced, and traffic now begins once the tables are loaded. Both make the run easier.

Hosts' machines were 50 to 70% busy, and the last host of each worst second was on one that had lost 58 to 82% of its cores. So the times to 99% judge those machines as much as the product.
The origins' figures do not have that excuse.

### Losing every relay

Each host then asks an origin for ten tables at once. An origin's queue held up to 1,677 hosts for each table, while it fed 16 to 220.
Within ten seconds the origins called each other sick, and the leader handed over and lost its quorum. Leaders kept changing, and writers' connections timed out.
Saving took up to 44 s, and the fleet was level again about a minute after the relays were back.

| Evidence | |
|---|---|
| An origin with no fault | 377% of its 8 cores, against 145% with twelve hosts at the same rate. So 5,000 hosts cost it over two cores before any outage |
| In the outage | 6 to 31% idle. The tunnels took over a core and a half, and the collector about one. The worst origin's threads waited 826 ms a second for a core |
| Admission | It goes by table, so ten queues each judge the same overloaded machine |

**Nothing keeps an origin's cores and link for Raft and the writers.** We guess that handshakes and the ten queues' first children are enough to starve them, but took no profile.
Stand-ins need a leader and signed ticks, so the cure waits for what the outage has taken. [What was found and changed](losing-every-relay.md).

## A fourth question: do the origins now outlast the loss of every relay?

The mend admits hosts by the load of a whole origin. One machine of 32 cores holds about 1,000 light hosts, with no distance between them, and the fault showed only at 5,000 in three regions.
What an origin bears depends on the number of its connections and on its link, and not on the hosts' rows. So the least that answers it is 5,000 light hosts, with the product's followers and no tables, on 30 machines.
With five origins, 24 relays and a driver that is 336 cores, under a fifth of the third question's. It runs before and after the mend, to show that such hosts bring the fault out. It checks no rows: the audit does that.

**That run did not answer the question, and cost 84 core-hours.** We had rehearsed the light hosts only six at a time, and guessed that 167 would fit a machine. They saturated it, and most had not joined when the relays were killed.
A first try also began 110 s late, and is not counted. What it did show is origins of 8 cores among 5,000 starved hosts that kept changing parents:

| | Before the mend | With its first form |
|---|---|---|
| Changes of leader in 190 s | 3 | 1 |
| The longest write | 17 s | 37 s |

So keeping the leader was not enough. Each origin's own copy of the busy table fell behind, as it shares one thread with that table's hosts, and writes that need a check wait for it.
Of one origin's samples in the outage, about a quarter assembled the whole status for the history of freshness, a fifth made vouchers for stand-ins' children, and a sixth heard reports.

### With real hosts

Those causes were [mended](losing-every-relay.md), but only the simulator and a few dozen hosts have run the new admission, and the simulator has no processor time. Does it hold with thousands of real hosts, and give right answers?
Five thousand would pass the 1,200 core-hours that these questions may take. So this is the third question's run with 2,016 hosts on 84 machines, which is 753 cores.
Origins have five cores, so that they are about as busy at rest as those of eight were with 5,000.

| dd19a91e, one run | |
|---|---|
| Every relay killed for 20 s | No election, no origin called sick, and no origin's table behind. The longest write to the large table took 413 ms, against 140 in the 17 s before |
| The worst second to 99% of the whole fleet, for the large table | 2.7 s without relays, and 4.9 s as they came back |
| The same by region, for any table | Up to 10.8 s in the first, 2.4 s in the second and 3.3 s in the third. The slowest host had been over 30 s behind before the outage, on a machine with 69% of its cores stolen |
| The leader's region killed | 2.4 s for the large table in one region, against 2. Otherwise under 1.7 s |
| The quiet table, in a rewrite with a relay killed and a fifth of the hosts cold | 760 to 1,339 ms, against 320 to 355 |
| An origin at rest | 171% of a core |
| Checks | No change lost, no answer wrong and no staleness understated, in 4.8 million reads and 20,160 whole tables. The 5 s were broken in the first four seconds of traffic, at up to 5.5 s |

**There is no run of the old admission at this size,** so this does not say what the mend gains. It says that the new one works among thousands of real hosts.
Hosts loaded the large table 23 times from the relays' loss on. The rewrite's rollout had not ended by then, and we did not tell its loads from reloads.
The rewrite reached 99% only after 169 s, most of which hosts spent waiting for their wave or budget. That was not traced.
