# Lists, merges and an embedded host's port

## The problem

A trial as a bidder's team left four things to build by hand. A Spark table with a list beside its plain columns could not be published. A job that scores users had to export the table and carry everyone's tags.
An embedded host could not be asked for a row. And nothing counted reads, misses or a connector's work.

## Lists

Ids become tags under a prefix, and floats one tag of 32-bit floats. The column's type decides, so no flag is needed.

| Option for floats | Why not |
|---|---|
| A tag for each dimension | Each costs a name, and a lookup |
| Text with commas | Readers would parse it at each bid |
| Doubles as 64 bits | A reader could not tell the width from the bytes |

Kafka's decoders give JSON, which drops the sign of zero, so Parquet's reader drops it too. A packed value can happen to spell a number, such as `1234`, and the store then keeps it as one. All four readers are tested on that.
Go's first version allocated: cgo checks each pointer to an opaque C type through an interface. It now passes them as integers.

## `publish --merge`

The command joins the job's lines with the cut's export, in 256 temporary files, and uploads whole rows as `--changed-only` does. A null travels as a deadline that passed in 1970, so the readers needed no new kind of row.

Joining in the build would move no table to the command. It lost because origins of 0.4.1 and table servers would each need it, and it would be a new case in the seam. So a merge costs at least an export, however few rows it names.

`benchmarks/merge.sh 500000` ran three times on 32 idle cores of an AMD EPYC, with one origin, no subscriber and rows of 1 KB:

| | Seconds |
|---|---|
| An export alone | 3.5 to 4.9 |
| One tag merged into 1% of the rows | 5.8, 5.5, 5.0 |
| Into every row | 12.2, 9.7, 9.7 |

The export stands in the way of a small merge. An export of only the named keys would remove it, and is not built. A merge has not run on a placed table, or at 10 GB.

## The port

The sidecar's HTTP code is built on the client module, so the builder finds it as a service. The library's jar grew from 8 to 13 MB, for Jackson's data binding and Prometheus's model.
The unit test passed while the released jar lacked the service: the shade plugin had dropped its file. `.ci/check-release` now asks a bidder that runs on that jar.

A view counts its lookups in two fields of its own, and adds them to the table's when it is closed or reopened.
That cost nothing measurable in `bin/rig reads lookups --keys ZIPF --reads find,match --threads 1,16`, which reopens its view for each lookup. Each build ran three times in turn, on the same 32 cores:

| Millions of lookups a second | Not counted | Counted |
|---|---|---|
| `find`, one thread | 4.5, 4.6, 5.1 | 4.8, 4.9, 5.0 |
| `find`, 16 threads | 76, 74, 77 | 69, 78, 83 |
| `match`, one thread | 2.6, 2.5, 2.5 | 2.7, 2.6, 2.6 |
| `match`, 16 threads | 36, 36, 39 | 37, 41, 40 |

## On real processes

Spark 4.1.2 wrote a million users with scalars, a list of ids, a list of floats and a map. They were published, a Kafka record gave the same packed bytes, and Python read the floats from an agent.
A second Spark job merged scores and nulls into half the rows, and every row of an export was checked.
