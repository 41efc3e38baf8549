# Frames: a fixed beat, or at once when idle

At 2,000 changes/s the origins save hundreds of batches a second. A frame costs a relay about 20 µs for
each child whatever it holds, so a frame for every batch would allow about 100 children a core. The rate
of frames must be bounded.

- **Fixed.** Whatever is new goes out every 20 ms.
- **Adaptive.** News goes out at once if the last frame is an interval old. The interval is 20 ms, or
  50 µs for each child if that is more, up to 50 ms.

## Measured

`experiments/stream/run`, with `--framing fixed` and `--framing adaptive`: two relays on loopback, no
Raft and no tables. The machine (32 cores) was shared, with a load average of 35 to 280. Each run is
listed, in rising order of load. Times are to 99% of the children, and costs are those of one relay, which
is also the standby of the other's children.

| | Adaptive | Fixed |
|---|---|---|
| 20 changes/s, 100 children a relay: median, ms | 7, 5, 24 | 16, 22, 28 |
| Cores | 0.10, 0.10, 0.21 | 0.11, 0.11, 0.14 |
| 2,000 changes/s, 100 children a relay: median, ms | 20, 21, 24 | 22, 28, 25 |
| Worst, ms | 33, 42, 58 | 93, 133, 73 |
| Cores | 0.18, 0.21, 0.29 | 0.20, 0.18, 0.31 |
| Mbit/s | 139, 137, 128 | 133, 118, 99 |
| 2,000 changes/s, 1,000 children a relay: median, ms | 56, 62 | 78 |
| Worst, ms | 99, 257 | 2,820 |
| Cores | 0.52, 0.60 | 0.92 |
| Frames/s | 30,501, 31,166 | 43,764 |

The first adaptive run with 1,000 children was at a load of 18, on an earlier commit; the other two runs
of that size were at over 80.

## Choice

Adaptive. At the usual rate and 100 children the two are the same thing, as a lane is never idle; the
gap in worst times there is within the machine's noise. They differ at the ends. On a quiet log a change
does not wait for the beat, which saves 10 to 15 ms. At 1,000 children the fixed beat asks for 50,000
frames a second and fills the relay's thread, so it falls behind; the longer interval holds that to 20,000
and leaves room for a dead neighbour's children. A fixed 50 ms would do as well there, but would cost
every small fleet 30 ms.

The interval used to stop at 50 ms, as a child left a primary that was 80 ms behind. A frame now states its interval, which the child
allows for, so it grows to 100 ms at 2,000 children.

## What a subscriber pays

A subscriber gets 50 frames a second from its primary and 20 from its standby. In a profile of one under
`bin/rig fleet` (2,000 changes/s, shared machine), the stream's thread took 4.2% of a core with the
optimising compiler and 6.6% without, against a target of 3% for the whole process. Frames were 13 to 14%
of the samples, sockets 9 to 14%, and applying and scrubbing most of the rest. So fewer frames could not
meet the target, and the interval was left where healthy freshness needs it.

Standbys have since [fallen silent](failover.md#how-asking-came-about), which leaves 52 of those 70 frames.

## Late commits and the interval

A change that was slow to commit then waited for a frame like any other, so the two added up. A relay can see that changes are being
held up: the newest batch in the frame that it sends is older than usual. In release 0.1, `Cadence` brought the next frame forward by that much, and
later frames paid the time back. It used only differences of the leader's clock, and the debt is bounded, so a wrong clock cannot raise the rate.

We replayed 28 s of a relay's real arrivals, from three origins with no delay between them, under each rule. Times run from the call to
the `Writer` until the frame leaves, for each second's slowest change.

| | Frames/s | Median second, ms | Worst |
|---|---|---|---|
| Every 20 ms | 50.0 | 39.7 | 49.2 |
| **Sooner after a stale frame** | 49.8 | 31.3 | 41.2 |
| A frame for every batch | About 165 | 25.4 | 41.2 |

So the interval no longer shows in the worst second. We first thought of timing the interval from the arrival of the last batch sent,
which needs no clock. But held-up batches arrive in a burst, the first would set off a frame, and the rest would wait the whole interval.

`Cadence` is gone. Frames now leave with a batch, so the first batch after a stall goes at once, and the rest of its burst can wait an interval. We did not replay those
arrivals under the new rule.

## The curve

A relay now skips the origins' beats of 4 ms, and has none of its own. How many should it skip for a subscriber's sake?

Times are the worst from saved to received, in ms, from `experiments/stream/run simulate --relays 3 --children 300 --interval-ms N`. Processor time is one subscriber's
under `bin/rig fleet --origins 1 --relays 2 --subscribers 2 --rows 20000 --tls --relay-flag=--frame-interval=Nms`, with `conf/jvm/crowded`. Those fleets ran side by side, once, on a
saturated machine, which merges frames and inflates the rest, so only their differences mean anything.

| `--frame-interval` | Frames/s | Healthy | A relay frozen | Two | % of a core |
|---|---|---|---|---|---|
| 4 ms; 100 children make it 5 | 184 | 4.5 | 18 | 18 | 13.4 |
| 8 ms | 130 | 4.5 | 21 | 22 | |
| 12 ms | 88 | 8.5 | 24 | 27 | 12.4 |
| 16 ms | 68 | 12.5 | 29 | 33 | |
| **20 ms** | 55 | 16.5 | 35 | 38 | 11.6 |

Release 0.1 took 7.2% beside them. A profile put the difference at 20 ms in the table's compact rows, which were then unpacked for each change, and none in the tree.

We first chose 6 ms. On separate virtual machines with busy hosts, that build took a subscriber from 5.9% of a core to 12.0, and a relay with 16 children from 7.2 to 15.6. Half the
subscribers were 14 ms fresher, but the time to 99% doubled, as one machine of 16 subscribers was 84% busy. So a hundred frames a second cost from 1 to 5% of a core.

The default stays at 20 ms. A subscriber's processor is multiplied by 5,000 and is over its target, and nobody notices 12 ms. The price is that a healthy
median second of 12 ms is out of reach. A fleet that would rather pay can set `--frame-interval 8ms`.

## Slots of the log's clock

Origins sent relays every batch, so that a change would wait only once, at the relay. A relay then woke 750 times a second to send 50 frames.

| Option | Verdict |
|---|---|
| One origin sends every batch, and the others every 20 ms | Not built. 350 frames a second, and the leader's copy, which comes first, is lost unless it is the primary |
| Every link on a 20 ms timer of its own | Not built. The waits add up at each level |
| **Every parent sends with the first batch of each 20 ms of the log's own clock** | Chosen. The origins send alike, the first copy opens a slot at the relay too, and nothing waits twice. No clocks need agree |

The relay's thread went from 18% of a core to 10, and the simulator's healthy worst stayed at 16.5 ms. A slow commit and the wait for a frame no longer add up, as the slot
is that of the batch's stamp. A timer covers a slot that no batch follows, and a clock that stands still. Ticks may now wait at both levels: the median staleness that reads state was 72 to 88 ms, against 74 to 79.

A standby now has news only once a slot, so asking it 33 ms after its last answer took two frozen relays past 40 ms. A child whose primary stays silent now asks before the next frame is due.
Simulated, one frozen relay costs 32 ms and two 34, against 35 and 38.

The curve again, once each, from `experiments/stream/run --relays 1 --children 20 --tls --interval-ms N` on a busy machine. Times leave out the commit. Bytes are about 90 KB/s at each, before 30 a frame of TLS and length.

| Interval, ms | Median, ms | Worst | The relay's cores | 20 children without tables |
|---|---|---|---|---|
| **20** | 13.2 | 26 | 0.12 | 0.2 |
| 12 | 9.2 | 22 | 0.17 | 0.3 |
| 8 | 7.5 | 19 | 0.31 | 0.4 |
| 4 | 4.3 | 15 | 0.34 | 0.5 |

A frame costs a real subscriber about 0.3 ms, so every 50 a second are 1.5% of a core. The default stays at 20 ms. The commit alone takes 11 ms in the median second, so no interval reaches 12.

## Saved slots

The target became 12 ms in a quiet table's worst second. At 20 changes a second at random times, about one in six falls in the same slot as the one before it, and waited up to 26 ms.
So nearly every second had such a change.

| Option | Verdict |
|---|---|
| A frame for every batch | A prototype took a busy subscriber from 8 or 9% of a core to 18 to 20, and a relay with 100 children from 23% to 73 |
| Measure the rate of batches, and use slots only above some rate | Not built. Just after a stall the log still counts as busy, so the batches that were held up would wait once more |
| **A slot that had no frame is saved, up to 320 ms of them** | Chosen. It is a token bucket on the log's clock, in one line of `Lane`. The mean rate of frames keeps its bound |

In the simulator, spells of five changes a few ms apart now cross both hops in under 2 ms, and so do three batches after a stall. A busy log gets the same 50 frames a second as before,
and the first second after a long calm gets 16 more.

A subscriber may ask for a shorter interval. We first meant to use the interval in its greeting, but every subscriber states 20 ms there, which would have overruled a relay that was set to 50.
And the origins hold a slot's batches back, so the relay has to pass the wish on, and withdraw it when the child leaves. Hence a message of its own, `Up.Pace`.

On real processes a quiet table's worst second fell from 32 or 33 ms to 10.6, 13.7 and 13.3. That includes the origins' own pacing.
The slowest answer to the writer was 8 to 11 ms, where the disk's tail alone would allow 4 to 7.

The same runs showed two losses against 0.3.0, and neither has been traced to a change.

| What | 0.3.0 | Now | What we know |
|---|---|---|---|
| A refresh with relay faults, ms | 46 to 47 | 57 to 61 | Healthy seconds are 6 ms longer too, and so are the writer's answers. A busy log now has a batch every 10 ms. The rest may be frames that the timer sends, or the asks |
| A subscriber at half a minute, % of a core | 7.8 to 9.0 | 11.8 to 12.1 | Nothing. It is a sample of 5 s, 10 s after the first load, so a checkpoint or the compiler could fill it |

## Where the milliseconds go

We suspected the busy log's batch of 10 ms. On the idle machine, with 16 subscribers, one run each. Times are ms, for the median second and then the worst.

| | Healthy | A refresh with relay faults | An origin, % of a core |
|---|---|---|---|
| 0.3.0 | 31.2, 36 | 36, 46 | 46 |
| Before | 33.4, 35 | 36, 53 | 37 |
| A batch whose commit was slow is not held again | 33.1, 35 | 42, 65 | 36 |
| And a slack of 3 ms, not 6, and asks from 5 ms late, not 13 | 31.5, 38 | 39, 52 | 39 |
| And batches of 5 ms | 30.2, 33 | 34, 57 | 47 |

So none of these decided the worst second. In it, one to five subscribers were late and the rest on time. We then stamped every batch at each hop, and logged long tasks and pauses.
These are means over each second's slowest change, in one run.

| Step, ms | Floor | Healthy | In the refresh | Its worst |
|---|---|---|---|---|
| In the writer, until the leader's stamp | 10 | 10.1 | 11.2 | 11 |
| The commit | 1.5 | 2.1 | 3.5 | 2 |
| Held for the slot, at the origin or the relay, or until asked for | 10 | 13.1 | 12.3 | 12 |
| To the relay | 0.5 | 0.6 | 0.9 | 1 |
| Until the subscriber's thread reads it | 0.5 | 2.9 | **9.9** | **35** |
| Applied and shown | 1 | 1.9 | 4.2 | 1 |

The waits of the hops were already in phase. The three worst changes had each waited for one slice of staging, of 26 to 38 ms where 0.4 was meant. It built ten groups of rows
in cold code, and started a thread for each. That now ends by the clock. The next two waited for collections of 9 and 14 ms.

The healthy worst was a batch that came 4 ms late. The timer's frame had used its slot, so it was held for 17 more. Such a batch now goes at once, from a small allowance.
Our first allowance raised the frames for writes at random times from 53 a second to 55, and up to 59. Saved slots now pay for it, and they get 51.

With all of that, three runs took 50 to 52 ms through the refresh, against 44 to 46 for 0.3.0 in turn. **That is better than 57 to 61, and still a loss.** Healthy, the two are about level.
The worst changes now come before or with the faults, while the origins build and stage, and half the subscribers are late together. The writer waited 14 to 28 ms for those, against 9 to 12 in 0.3.0.
Batches of 5 ms would give back up to 5 ms of that, for 8 points of each origin's core, whose own target is missed too. We kept 10.

No tuning gets clearly under 0.3.0 with a frame every 20 ms, as both are within 8 ms of that floor when healthy. `--frame-interval 10ms` does: 21 ms in the median second and 29 in the worst,
for 3 points of a subscriber's core and 2.5 of a relay's.

A quiet table ran once more, just after the refresh, and took 21 ms in its worst second and 12 in its median one. In the two worst, a single subscriber was late. We did not find out why.

With 100 hosts on 32 cores the worst second was 166 ms, and 117 in a later run, both before the change to staging. Hosts waited for cores, and up to 60 ms for a collection.
With `conf/jvm/crowded`, long pauses come just as the heap grows into untouched memory. A heap that is touched in advance, and cores set aside for the servers, are the next things to try.
