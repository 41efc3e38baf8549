# Catching up without a cascade

When a relay restarts or a zone comes back, many nodes want old log at once. If they reload tables, or
if old log queues ahead of new, one fault becomes many.

## Go live first, fill in behind

A child that is past its parent's window jumps to the head and leaves a gap. So a relay's log on disk is
a set of stretches rather than a prefix. The other way, replaying in order up to the head, keeps a
restarted relay useless for as long as it is behind, and puts bulk traffic on the live connection. We did
not build it. Gaps turned out to simplify the rest: a torn file, a corrupt block, a full disk and a jump
all leave the same thing, and one piece of code fills it, at origins too.

A jump hides one thing: whether what the node held before is of the same history. So after a jump it
fetches the one batch that follows its old head, and compares chains.

## Sealed log against direct answers

Simulated: one relay at 1 Gbit/s, 50 newcomers at 200 Mbit/s that each need the same 6.9 MB of log, and 5
live subscribers. Three seeds, with the test kit's `Tree`; sealing was turned off by making stretches
longer than the log.

| | All 50 live after | Copies that the relay sent | Worst lag of the live five |
|---|---|---|---|
| Direct answers, within the budget of 32 MiB/s | 10.2 s | 53.6 to 53.7 | 21 ms |
| Sealed stretches through the bulk plane | 1.6 to 1.7 s | 6.5 to 6.8 | 21 ms |

Stretches are aligned to multiples of a fixed length, and chunks are cut by size from the start. Had each
child been given a manifest from its own position, no two would have had a chunk to trade. The last
stretch is not whole, so it still goes directly, as does everything for a subscriber with no working disk.

## A burst past the relays' links

Simulated: 2 relays at 20 Mbit/s, 20 subscribers, and 5 s of writes at twice what the links carry.

| | Switches of parent, first ones included | Bytes over what was needed | Drained after | Went to an origin |
|---|---|---|---|---|
| First version | 191 to 202 | 42 to 44% | 5.4 to 6.3 s | at least 3 |
| Look elsewhere only when nothing arrives | 174 to 176 | 47 to 50% | 10.6 to 11.2 s | none |
| Also: patience grows fourfold, no return while behind | 121 to 122 | 36% | 9.6 to 10.1 s | none |

The links alone would need 5.3 s. The first version looked best because its children left for the
origins, whose links had no cap: that is the cascade. A standby's short frames pass a full link easily, so
it always looks ahead, and each switch sends a socket buffer twice. We guessed that hedged history
requests were the rest of the waste, and made answers smaller; the figures did not change at all. The
waste is a few buffers a child, which is a large share of this small burst and would be less of a long one.

## Left

An origin with an empty disk copies the log from one peer within the same 32 MiB/s. Two days at 2,000
changes/s is about 35 GB, so that would take some 18 minutes. This is arithmetic, not a measurement.
