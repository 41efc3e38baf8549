# The targets at their real size

**All three ran, with no lost change or wrong answer. Most of their times miss, and with 5,000 hosts the loss of every relay stopped writes for 44 s.**
[The benchmarks](../docs/benchmarks.md#large-fleets) have the figures. The runs took 98, 249 and 515 core-hours, and their rehearsals 40.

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
Stand-ins need a leader and signed ticks, so the cure waits for what the outage has taken. This is the first thing to mend. One machine may show it with origins confined to a core or two.
