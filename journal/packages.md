# Packages of one job

`core`, `store` and `publish/build` had 115, 121 and 133 files in one package each. 61 class names of the product were used twice or more, among them `Watch`, `Pauses` and `RefusedException`.

## Where to cut

The compiler's tree gave every use of a member that is not public. A proposed package was judged by how many it would have to open.

| Package | Moved out | Members opened | Left |
|---|---|---|---|
| `core` | `codec`, `row`, `digest`, `source`, `version`, `fleet` | About 20 | 41 files |
| `publish/build` | `work`, `rows`, `log`, `roll`, `merge`, `upload`, `remote` | 147 | 47 |
| `store` | `memory`, `layout`, `file` | 279 | 92 |

The store is still large. Its three new packages are layers that the table stands on. Moving the stage, the taps and the shared file's writer out as well would have opened about 240 members of the table itself, such as its shards and its engine. So they stay together.

`Catalog`, `Node`, `Health` and `Batch` stay in `core`, as applications and scripts name them. A batch's layouts stay with it.

## Names

Each duplicate got a longer name, but for the launcher `cli.rehearsal.Origin`, which a script names. The rig, the benchmarks and the experiments were left alone.
A few private words gave way in class names: `Seal`, `WayBack`, `Instalments`, `PrintedRows`, `Standing` and `Stretch`. Comments and variables still use some of them. Words that users see, such as cut and stamp, stay.

## What broke

| Wrong guess | What happened |
|---|---|
| The manual's list of Java types is the interface | `Row.forEach` hands out a `TagCursor`. The release's Javadoc failed, and the class went back. `Digest` and `Cursors` did move, which the changelog says |
| What compiles is mended | Two tests edit sources by their paths, and an agent instruments methods by name |
