# Three guesses about builds become refusals

## The problem

Three plain jobs lost data and exited with 0. In each, the origins guessed something that only the job knows: why it left a tag out, whether it wrote another file, and when it read Kafka.
For each there is a right job that sends the very same request, so no better guess exists.

## What was chosen

The job says it once, as `expired_by`, `rows` or `leader_epochs`. Until it does, it is refused wherever the guess would decide the table. The manual's jobs give all three.

| Option | Outcome |
|---|---|
| Keep the guess, and document it | What 0.5.0 did. The [first refusal was undone](expiry-at-the-seam.md) because the manual's own job met it. That job now states its time |
| Demand all three from every job | Not built. It stops every job at the upgrade, also on tables with no deadlines and builds that remove nothing |
| Ask a whole build for `expired_by` too | Not built. Nearly every nightly job drops expired tags, and no later build is merged with its removals |
| Ask for a count only of numbered files | The first plan. The origins see only names, and a file that is named by a UUID is lost as easily, so any build of several files is asked |

## What is left

- A lost file that holds under half of the average file's rows, or only new rows, passes if the job gives no count. So does the loss of one of two files, unless the size check sees it.
- A file that ends clearly shorter than the rest is taken for the last.
