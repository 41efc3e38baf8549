# Folders that have a commit log

## The problem

Folders that Spark 3.5.3, Delta 3.2.1 and Iceberg 1.6.1 wrote were published with exit 0 and wrong rows: 200 for 197 from one day of a Delta table, 200 for 180 from Iceberg's `data/`, and 7,000 of 8,000 changes from a partition of a killed job.
Only `_delta_log` was known, and only at or below the given folder.

## Options

| Option | Why not, or why |
|---|---|
| Read the logs, with Delta Kernel and Iceberg's library | Right for users, but three large dependencies, and deletion vectors and equality deletes besides. One line of Spark writes the rows out |
| Look upward only through `NAME=VALUE` and `data` folders | Misses Hudi's `2027/01/08`, and the hashed folders that Iceberg and Delta make on object stores |
| Look in every folder above, for every mark | Refuses a job whose neighbour is still writing, and any folder beside something called `metadata` |
| **Each mark as far as it governs** | Chosen. A commit log governs all below it that is not hidden, and Iceberg's only `data`. A job's mark governs its own parts and partitions |

A finished partition is read while a later job writes another, if its files are no newer than `_SUCCESS`. A folder above that the credentials may not read counts as having no mark, as a job is often granted only its own prefix.
That let one partition of a Delta table through. It looks just like a partition of a plain Spark job, so both are now refused under such a grant, unless a `_SUCCESS` vouches for the files.
Only files with a UUID in their names are in doubt, and only in a partition, in `data`, or named one by one. Refusing every narrow grant would have stopped plain jobs that cannot be such tables. Any other failure of the store fails the publish.
On an object store this costs up to eight small requests for each folder above the input.

Spark's legacy calendar is refused rather than honoured, and only for values that it changes. Honouring timestamps needs the writer's time zone and Spark's own tables of offsets.
