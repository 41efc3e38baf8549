# Numbered fields and named features

**The problem.** Every format was positional, behind one number that the hello compared. Even 0.3.0, a release of fixes, cut off every
bidder of 0.2.0, and needed a second cluster. A field was so costly to add that a rollout's percentage was hidden in the billionths of a double.

## The encoding

| Option | For | Against |
|---|---|---|
| Classes generated from `.proto` files | A schema that tools check | A second set of types beside dozens of records, with a mapping each way as long as today's codecs; `protoc` in the build. Not built |
| The coded streams of protobuf-javalite 4.36.2 | Google keeps them | 1.02 MB in the subscriber's jar, to be shaded. 31 to 40 ms at first use, on a busy machine. They replace only tags and varints, which `Encoder` has for rows anyway. Each reader would still be a loop, a switch and a mutable local for each field |
| **The same wire format on `Encoder` and `Decoder`** | No dependency. Fields are read by number as a constructor's arguments, so a new one is two lines | About 630 lines of ours. `FieldsTest` holds their bytes to javalite's, which is a dependency of the tests only |

We expected javalite to print JDK 25's warning about `sun.misc.Unsafe` in a host's process. Its coded streams did not. That guess was wrong, and is no reason.

The cost for a subscriber, as the best of 12 rounds of 100,000 decodings in each of three JVMs, in turn with the commit before:

| Frame | Bytes | Processor, best and worst JVM | Garbage |
|---|---|---|---|
| 50 changes, coded | 521 → 527 | 2.09 → 2.23 µs; 3.67 → 3.74 | 4.8 → 5.2 KB |
| A tick alone | 44 → 50 | 35 → 166 ns; 77 → 233 | 0.2 → 0.7 KB |

At 200 frames a second that is 0.003% of a core.

## Unknown fields

Protocol Buffers gives every message a set of them. Here that would have put a component in a dozen records, among them `Node` and `Transfer`, which are keys of maps.
Instead the reader gathers what was not asked for at every depth, and only the four records that relays forward keep the result. All such sets are equal, or an old node would take its own digest for a different one from the origins'.

## Features

| Question | Chosen | The other |
|---|---|---|
| Who enables | The leader, by itself | At first use, which keeps the way back open longer. But a mended rule of the ledger has no first use. A command is a step to forget |
| Who counts as heard from | Any node in the last ten minutes, also one that left cleanly, unless an operator forgot it | The usual 5 s of silence. Then the last old host is cut off by its own restart, and a whole old fleet by a short loss of its relays |
| A subscriber that lacks one | Keeps its connections, follows none, and reports through them | Dropping the parent. The host would then be `silent`, with no reason given |
| An origin that lacks one | Exits, with the name | Staying up unready, which needs a second state for every route |

The first version said that a node was cut off only while it had no primary. In the simulator, old subscribers stayed for ever on an old relay, and gave no reason.
The control state used to answer an unknown command with a refusal and go on. With two releases running, that would have forked the origins silently, so it now stops.

A bookmarked write was converted too, and then put back: `follow` sends it to a cluster of 0.3.0 on the way back. Fields may follow its fixed part.

## Six bytes a frame found a bug

`LargeWriteTest` sends 6 MB over a slow link that is cut every 4 s, and allows 8 MB. It now took 12. Each reconnection came 4 ms later, when a relay was level, so the child changed its primary just as the slices began.

| Build | MB, over 30 seeds |
|---|---|
| 0.3.0 | 7.1 to 12.7 |
| With numbered fields | 9.4 to 14.7 |
| Preferring the flow's source among the connected parents | 9.5 to 16.2. No gain: the origin that was sending had been released, and was no longer among them |
| **Keeping the flow's source while it delivers, parent or not** | 7.1 to 9.3 |

The test's own seed takes 7.2. Other seeds still pass its limit by up to a sixth.
