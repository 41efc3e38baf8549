# Expiry at the seam: two rules in place of guesses

## The problem

Tests on real processes found five ways in which plain jobs made wrong rows, and a needless refusal:

| What happened | Cause |
|---|---|
| The manual's nightly job, with `--expired-by`, brought 50 of 50 expired counters back for 24 h | The deadlines that were tried for a counter had none between the last increment and the job's time |
| An hourly job dropped expired tags, and the nightly's renewed values were lost | The drop was recorded as an edit |
| With offsets beside an hourly cut, a reset counter read 105 and not 5 | Its rows were compared at the publish |
| A late record revived an expired counter | The job was assumed to have the log's windows |
| A merged row was empty or absent by the hour of the publish | The merge dropped expired tags first |
| A nightly that dropped nothing got `expiry_unknown` | A counter was judged before the hourly build supplied it |

Each earlier fix had added a guess: `goBySigns`, `prefer`, `mayStartFrom`.

## The rules

1. Leaving out what had expired by the job's time is no edit (`JobTime`).
2. A counter is exact, or the build is refused, and `--keep-live-counters` answers for good (`Readings`).

They were first tried in a model of 100,000 stories, against a condensed copy of the old code. That made 268 wrong tables and refused 797. The rules made none and refused 352.

| Option | Result in that model |
|---|---|
| An hourly row wins whole | 5% of tables wrong |
| `expired_by` is 0 unless given | Wrong tables for every job that filters by the clock and does not say so |
| Refuse whenever a job omits something that expired since its stamp | The old way. It refused jobs by a cut that were right by the manual |

The price is that removing something which expires before the publish can count for nothing, unless the job gives `expired_by`.

## What differs from the model

- **Fewer refusals.** The model refused any corrected, crossed counter whose window opened among the increments. That refuses every backfill of a busy cap. If the job's window starts at the log window's first included increment, the result is the job's count plus the lacking increments, whichever times the job used. And with no correction, it is the log's count. Only the rest is refused. On stories of crossed counters and late records, 14 of 400 are refused, where the model refused 7%.
- **The whole log is a witness only before the first version.** It knows nothing of a deadline that a build gave.
- **The live count still rules deadlines out,** if no job had a say in it. That is a deduction, and spares most builds a reading of the past.
- **A merged row with no tags is replayed.** The first idea was to merge the rows with their expired tags still in them. A sweep removes that evidence, so the answer would still depend on the hour. The record of edits now marks each tag as set or removed, and has its deadline.

## What the real processes then found

- Comparing an hourly row at the publish looked equal to comparing it at the cut, as the log overwrites the difference anyway. It is not: the edit also keeps a row that the nightly leaves out. Now any row that the log has touched is compared at the cut. That costs a busy table's hourly build a reading of those rows from the stored chain.
- Deleting the guesses raised the refusals for want of a snapshot to 9 of 33 builds by offsets. The search for one had skipped rollbacks, whose chain outlasts that of the build they restore, and all versions before a cut that lay after the offsets. With those it was 4 of 25, in a test whose offsets often lag by several versions.

## What the origins cannot know

**An hourly deletion with no past.** If no stored version shows the rows at an hourly stamp, they are compared at the publish. A row that the job dropped as expired, and that the log then wrote anew, passed for deleted, and lost the nightly's tags.
That is now refused, but only if every lasting tag of the row came from the log. Refusing every such build would stop hourly jobs by offsets whenever a snapshot fell between their stamp and publish.

**An hourly build of 0.4.1.** Its record names the tags that it edited, and not how. Take a nightly row with no other tags. In one run the hourly build set the tag with a deadline, which has passed, and the merged row should be absent.
In the other it removed the tag, and the row should be empty. That was first left as a known issue. Now `BareRows` reads the tag's deadline from the hourly version. If that lacks the tag, it was removed or had expired by the publish, so each reading is replayed.
If they differ, the build is refused, unless that edit alone has left the live row empty. That takes a table with deadlines, a nightly job that spans the upgrade, and a row with no tags.
I first let any live row with no tags decide. In 288 stories on a real 0.4.1 that was wrong twice, where the log had removed a tag that the nightly job dropped.
I also gave all of a row's edits one reading, and so never tried one build setting a tag and the next removing it. Each edit now has its own, and a row with over 1,024 readings is refused.
The marks no longer wait for `release-5`, as 0.4.1 reads only the names. Otherwise every night of a slow upgrade could be asked.

## The test

`SeamModelTest` plays seeded stories on the real build code. Its model rewrites history as each job means it, and never looks at how builds are merged. It does not tell an empty row from an absent one, which `HourlyEditsTest` covers.
