# The fleet's status: honest, and from any origin

## Staleness seen from an origin

A subscriber's own staleness is an upper bound when it is measured. The origin shows it later, and must still
not be below the truth.

| Option | A report that waited 30 s in a frozen relay (`FleetStatusTest`) |
|---|---|
| The reported figure plus the time since the report arrived | 20 ms |
| The larger of that, and the time since this origin's last tick at or below the reported position | 30,000 ms |

The second needs no clock but the origin's own, and holds however the report travelled. The origin keeps 4,096
ticks and thins the older half, so old answers err towards staler. A position older than all of them is
unknown. Converting each report's time hop by hop, as ticks are on the way down, was not built: it would put
clock logic into the report path for the same bound.

The cost is that a healthy subscriber shows 0.5 to 1.1 s while it measures 100 to 300 ms (a local cluster on a
busy machine), since reports come once a second. Charts therefore use the reported figure, and both are given.

A subscriber that restarts from an old checkpoint is staler than its last report until its next one arrives. If that
takes over 5 s it shows as silent, and [its staleness as unknown](bugs/fleet-staleness-left-out-the-unknown.md).

## Where reports live

Reports are soft state. Each origin passes those that reach it to the other two, and Raft holds only who counts.
At 20,000 subscribers the reports are 1.2 MB/s, which through Raft would be synced three times over in front of
the writes. The roster is 522 kB, and 20,000 joins take ten entries and no new catalog.

Sending everything to the leader alone would halve the traffic between origins, but status would then fail
without a majority, when it is wanted most, and a new leader would start blind.

## Silence means something only while listening

Three bugs had one cause: an origin took its own deafness for a node's silence (see
[faults-found/control.md](faults-found/control.md)). Each origin now measures how long its own ticks have been
committing without a break, and no silence is counted from before then.

A silent relay leaves the tree after 30 seconds but stays in the count. None leaves while no relay at all is
heard: a catalog with no relays sends every subscriber to the origins.

## Cost

The figures are in [docs/monitoring.md](../docs/internals/details/monitoring.md#cost). The guess was a few milliseconds for the
leader's round at 20,000 subscribers. It measured 39 to 57 ms, which ten times a second is a third of a core, so
the pause now grows with the roster. Every status is still a full pass and sort; totals kept up as reports arrive
would remove that, at the price of a second copy of the rules for each state.

## Two processes under one name

Reports were kept by name, and a new incarnation was taken for a restart. Twins overwrote each other, so when one froze the other
kept the name live. Relays merged them by name too, so the origin often heard only one.

| Option | Why not |
|---|---|
| A random id in the folder | A copy has it too, and an emptied folder loses it |
| The node's address | An embedded subscriber gets a new port at each start |
| Two open links at one parent | A dead machine's link stays open for 30 s |
| Refuse the second | It may be the one that serves bids, and then it is the hidden one |
| Overlapping reports alone | Needs two seconds of them, and a copy is ready sooner; a twin frozen by then is missed |
| **Host name and path, and overlap** | Chosen. The first is immediate, and the second finds clones of a whole machine |

Each origin numbers twins for itself, silent ones last, so the roster only remembers how many there are. Naming them by incarnation
would leave a silent ghost whenever two origins disagreed on which came first.

A process that has been silent for 5 s when its namesake starts is taken to be replaced: it cannot be told from a dead machine. It
is counted again if it ever reports. The other error is a node that is killed and is back within 5 s on another host or path; its
former self stays silent until it is forgotten.

## Deploys under new names

An embedded subscriber left the count only in `close`, which few hosts call. Each deploy then left as many silent names as there were live
ones, for a week, and `check` went critical.

| Option | Why not |
|---|---|
| Tell users to call `close` from a hook | The default stays wrong |
| Forget silent nodes after minutes | A crash stops being noticed |
| Forget one silent name for each new one | Hides a crash whenever the fleet grows |
| A hook that closes the subscriber | Hooks run side by side, so the host's last bids would find no table |
| A hook that only announces, at any exit | `System.exit(1)` after a fatal error would pass for a deploy |
| **A hook that only announces, and only after a signal** | Chosen. It is out before a slow drain can end in SIGKILL |

The cost is that a host which hangs while it drains serves uncounted, though with honest staleness.

The last report was also sent just once, to the primary. If that relay had just frozen, the subscriber stayed for a week
(`LineageTest`). It now goes to the standbys too. Waiting for the origins' acknowledgement would need a way down the tree for each
subscriber, and would hold up the host's exit during an outage. A node that stops while it can reach nobody is still left silent; `forget --silent-for` is for those.

`ChurnNightsTest` has real hosts for the signals. Its deploy of 5,000 is a real origin and real commands, with the reports made up.

## Releases and certificates

Only origins and sidecars can be scraped, so nothing showed an embedded subscriber's certificate. Both facts now ride in every report,
7 bytes, or 17 with TLS. Keeping them in the roster would cost a Raft entry at each renewal. The release is a constant, as a host that
repacks its jars would lend the library its own manifest. The files are read again on a worker, never on the stream's loop.

A flat warning at 14 days would never end for certificates that live a week, so it is the last fifth of the life if that is shorter.
Mixed releases are shown but are no warning in `check`, as every deploy would raise one. An alert fires after a week.
