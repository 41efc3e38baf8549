# The caller names a load

Release 0.3.0's `write` had grown from 1,045 to 5,104 lines, mostly to guess whether two files are the same work. Five known issues were
left, and each said that no safe fix exists: an edited file counted again, a job's next file was refused, a part of a followed file counted
again, and a follower skipped lines in two ways. All were true for the request as it stood. A retry and new work can have the same bytes.

The package now has about 3,800 lines, of which 230 only read what earlier releases stored. We had hoped for less. Rotation is most of it.

## Whole inputs

| Question | Options | Choice |
|---|---|---|
| Who says what is a retry? | Likeness of content; the path; a name | A name. A job's files share a path, and a copy has another |
| Where is a finished load kept? | As a finished bookmark, which has no note, so that no backup holds it and no grown file can be resumed; or with its note | With its note. After a restore, running the last days' loads again is now right by construction, and `Survival` is gone |
| What does that push out? | One list of 20,000, where a load a minute would push out an idle follower in 7 to 14 days; or a cap of their own | A cap of their own. The cost is up to 20,000 more cursors of about 140 bytes in each subscriber and manifest (computed, not measured) |
| When is a load finished? | In a step after its last piece; or with that piece | With it. The 3 s wait for a rival to fall quiet is gone, as runs simply race on compare-and-set |
| And with `--again`? | The same would repeat a load whose last answer was lost | It alone keeps the second step |
| A short pipe with no name? | Keep a bookmark by its bytes, so that a retry counts once; or none | None. That bookmark also swallowed an equal command that came a month after a killed one. Scripts that retry must now give a name |
| A followed pipe with no name? | Refuse its increments; or save them | Save them. Each batch is standard input that fits one write, and a producer would need a new name at each start. With a name it is a load |
| A followed file? | Require a name; or let the path be it | The path, as before |

A load records its path, and a follower its name. So each refuses the other's file by a recorded fact. That takes a second bookmark for
each new path, which is why only 10,000 loads are promised.

An unnamed load that 0.3.0 finished, given again under a name, may be a retry or an equal new file. It is a question. The old index by path and
first change is still read, but only to compare an exact prefix.

## Followed files

| Option | Verdict |
|---|---|
| Inode and birth only; ask in every other case | `copytruncate` and `compress` would stop a running follower every night |
| Keep 0.3.0's reading of the folder, and ask in the two known cases | It is the list of cases that had kept growing |
| **Recorded identity, or a rotation that this process has watched; otherwise ask** | Chosen |

Two facts replaced most of the old rules. While the path has not changed hands, no new rotated file can have had it, so late compression and
unpacked copies need no judging: the horizon passes them. And a file is recorded, with its size, as soon as it is seen at the path, so one that
vanishes with unread lines is missed.

The cost: a follower that is down across a `copytruncate`, or across the compression of unread lines, now needs one `--resume`, and so does a file
that an editor replaced. Release 0.3.0 went on unasked there if the saved lines were varied.

One test of content is left, whether the first saved line recurs. It decides whether a new file that starts with the saved lines is a question. It also
lets the recorded hash stand for a file where there are no times of birth, or after a running follower was held up.

### Wrong guesses

- **A follower that looked within the last minute has watched.** An old test of three rotations in a pause of 10 s lost a file. After 2 s it now needs evidence, such as an older file that is still there.
- **A compressed file is no older than its plain one.** All simulated stories passed, with 600 seeds. Real logrotate 3.21 gives a compressed *copy* the time of the truncated file, so the copy was not recognised. It is now known by having just appeared, with the same size.
- **A renamed file keeps its inode.** `renamecopy` renames, copies and removes.
- **A compressed file whose plain one was just listed is old.** Not if that one was a copy that awaited its truncation.

With those mended, 32 of 36 real runs (18 configurations of logrotate, distinct or identical lines, ten rotations 1.1 s apart) saved every line once unasked.
The other four had `olddir` and one line over and over, and stopped with a question. Taking a much shorter new file for a rotation would mend those,
and would double a file that someone trims to its last lines. In an earlier run one of those four skipped a file unasked. Its log was not kept. The likely
cause is that the follower was held up while the file was truncated and refilled with the same bytes, which leaves no trace in the folder.

Two followers of one file at once saved every line once in 6 of 6 runs, and so did one that was killed across every third rotation. It asked each time, but with
`delaycompress` never. In 22 runs a follower of release 0.3.0 went through six rotations, and the new one went on from its bookmark unasked.

## What stays an assumption

A file with no line saved is copied, truncated and rotated away while the follower is down, and only empty files are left. We ran that, and two idle
days, through logrotate, and compared all that `stat` gives.

| Evidence | Why it fails |
|---|---|
| The file's times | Truncating an empty file moves them too |
| Size, blocks, links, birth | Equal in both |
| Inode numbers of the copies | Any other file on the disk moves them |
| logrotate's state file | It holds only the time of the last rotation, and other tools have none |
| Every rotated file that was recorded is gone | True after idle days too. Asking would close the gap, and would stop a follower that has missed nothing |
| A hard link, to keep the lines | Truncation empties it too |

So [guarantees](../docs/guarantees.md#assumptions) states it, and `TailTest` keeps its story.
