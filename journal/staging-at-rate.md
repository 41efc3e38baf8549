# Staging at any rate

## The problem

From about 75,000 changes a second, a refresh never ended, and `check` said that all was well. A stage must replay the log until it overtakes the table. It had half a core for that, on the thread that applies the log,
and it looked up every change in two indexes to learn whether it concerned the delta.

At an ordinary rate, the fleet's part of a 10% refresh of 10 GB had grown from 12 s in 0.2.0 to 28 s in 0.3.0.

## Why it had grown

Release 0.3.0 re-hashed a delta's whole stage before the switch, so that a new version would inherit no rot. At 2 million rows, its log shows 3.3, 3.1 and 2.9 s between "staged" and "switched".
Its rollback, which skipped that pass, shows 0.1 to 0.3 s. Scaled to 10 million rows the pass is about 14 of the 16 s. That size was not run again.

Checking only each row's checksum was three times as fast in a prototype, but still costs the table. The pass is gone. Every read checks its own row, an edit checks the row that it builds on, and the scrub finds the rest.
No story about rot had to change.

## What was tried

| Option | Outcome |
|---|---|
| More than half a core | It only moves the rate at which a refresh never ends, and a busy host cannot spare it |
| The loop and some helpers share each slice | Simple, but the loop still does a share of the work, and every 0.4 ms wakes the helpers again |
| **Workers run ahead under a pin, and the loop checks each slot** | Chosen. A hot row's result is out of date by then, and is redone |
| Checking a result by its slot alone, with no pin | Unsound: a freed block can return as another image of the same row |
| **A filter of the delta's keys, on the workers** | Chosen. The loop sees only the changes that may concern the stage |
| Cancel the budget's debt whenever the replay falls behind | At 2,000 changes a second that is at every frame, so a low `stagingCores` would mean nothing |
| **Two changes replayed free for each one applied** | Chosen. The gap then closes at least as fast as the log grows |

A worker's result always comes after the table has moved again, so the loop takes the last stretch itself.

The budget is a share of processor time, as before. It now grows while its work gets a core at once, and shrinks when that work waits, or changes do.

## Measured

Three runs of each, in turn with 0.3.0, on an idle machine with one origin. The changes were measured together, except where the host's log separates them.

| | 0.3.0 | Now |
|---|---|---|
| 500,000 rows at 100,000 changes a second: from commit to switch, s | Not within 20 s, each time | 5.4, 6.0, 5.7 |
| The oldest answer from the start of that publish, s. It was 0.04 before | 0.31, 0.29, 0.09 | 0.31, 0.23, 0.12 |
| 2 million rows, 10% edited, a host on four cores: from fetch to staged, s | 2.9, 2.7, 2.5 | 1.3, 1.5, 4.8 |
| From staged to switched, s | 3.3, 3.1, 2.9 | 0.2, 0.1, 0.2 |
| Its rollback, from fetch to switch, s | 2.0, 2.1, 2.2 | 0.05, 0.08, 0.05 |
| The worst second of the refresh, over the steady one | 1.4, 1.5; one run was cut short | 1.1, 1.0, 1.2 |

## Misses

- One run staged in 4.8 s, slower than 0.3.0. That host was using nearly twice the processor of the others just before, so the budget probably stayed at its floor of a quarter core. It was not profiled.
- At 100,000 changes a second, the oldest answer during a publish is three to eight times the healthy one, on both releases. Whether the origin or the host causes that is not known.
- Hosts that are short of cores were not measured. Six on two cores did not finish in the time allowed, on either release.
