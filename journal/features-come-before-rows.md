# Features come before rows

## The problem

A feature waited for every voter, and a silent voter counted as an old one. That is right for an upgrade, which can wait. A restore and a new standby did not wait:
they went on by the older rules, and said nothing. With one of three origins down, a cap of 1 became 10, and a standby lost every copied increment.

## Options

| Option | Why not |
|---|---|
| Wait for the silent voter | Recovery is when origins are down. A majority must be able to do it |
| Go on, and warn | The counters are wrong all the same |
| Enable the source's features whatever runs here | A restore of one table into a live cluster would cut off the hosts of its other tables, and a running old origin would exit |
| **Enable them unless a node is known to lack one** | Chosen. The command waits, and names that node |

"Known" needs two guards. An origin that has just started has heard nobody, so it first listens for 5 s, and it must hear a majority that has the feature.
Otherwise two old voters would exit and leave one.

The plan said that no host holds up a restore. That is true of the former cluster's hosts, which wait for the rows. It is not true of a host that this cluster serves,
and a `restore` that was aimed at the wrong cluster would have cut those off before it was refused as not empty. So hosts count if their table has a version. That also covers a standby, with no second rule.

The commands check the result in the catalog, and do not go by the answer. Origins of 0.5.0 answer 200 whether or not they have enabled anything.

`follow` used to tell the standby once a second, and copied fifty times in between. It now reads the primary's features after its head, in every round, until the standby has all that this release knows.
Nothing is kept in an origin's memory any more, so `hearOfPrimary` and its chore are gone.

With two features that wait, their order matters for the first time. They are now proposed one after the other.

## A takeover

It never waits, so it cannot ask for a feature. It holds the time unless a running voter is of 0.4.1. That ends the origins' way back to that release.
Keeping the way open would mean not holding the time, which is the miscount again. So the snapshot names the feature, and `status` says so.

A table that 0.4.1 copied into after its takeover has a live source, no feed for it, and data of its own. Having the leader retire that source again was weighed.
It would hold the time, and so end downgrades by a plain upgrade. The state is read as a takeover instead, with no entry. The leader refuses that feed's proof, or a running `follow` would undo the reading.

## A leader of 0.4.1

The first matrix passed by luck. In a new cluster that awaits rows, such a leader enables not even its own features. The other origins waited for those, now with writes too, so `follow` could not get as far as asking.
They no longer wait under that leader. The matrix now asks the older origin to lead, and the commands name older origins themselves, as those say nothing.
