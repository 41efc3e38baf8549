# An independent attempt on named loads and followed files

The stories were written from the manual and the design note, before the code was read. Each ran on real processes, with logrotate 3.21,
recorded the lines that it gave, and compared them with the table. The promise: each line counts once, or the command stops and asks.

## What held

| Story | Result |
|---|---|
| Twins of a load of 1.5 million lines, and a follower, through ten kills and freezes among three origins. The twins were killed and frozen too | Exact |
| Grown, cut and empty files; no last line feed; named pipes; rivals with other bytes; three twins with `--again`; a killed `--again` | Exact, or refused |
| A restore under a half-saved load and 18 followers that ran, were down, or began after the backup | Exact, or asked |
| A takeover behind a lagging standby, with two loads and four followers | Exact, or asked |
| Unfinished, finished, grown and piped loads of 0.3.0, and eight of its followers | Exact, or asked |
| A frozen twin across three rotations; late lines; a link to the day's file; spare copies; trimmed files | Exact, or asked |

No story broke a named load of this release.

## What broke

| Find | Cause | Mended by |
|---|---|---|
| **A whole file was skipped** with `copytruncate`, `olddir` and identical lines. This would explain the one silent skip in [the design's runs](../named-loads.md#wrong-guesses). A freeze across the rotation repeats it every time | The file had its saved bytes again, and the copy was in a folder that nobody listed | A new copy in a subfolder is a question |
| With the same settings and any lines, those after the last look were lost, with only a warning | The same | They are read from that copy |
| Two renames within 2 s, with `olddir` or `rotate 0`, lost the file between | "At most one rotation in 2 s" was a guess | The kernel counts the files that take the path |
| `sed -i` on every line, under a running follower, doubled all 300 | No line was like an old one, so it passed for a rotation | The same events show a rename over the path |
| **Adding or dropping `--name` doubled a followed file.** So did a link to it, and moving its folder. The upgrade step invites the first | A bookmark's name is a hash of both, and the check that 0.3.0 made by content was deleted | A follower leaves pointers under its name, its folder's identity and its file's |
| A followed path was loaded again if the follower had another name | The load looked under its own name and none | The same pointers |
| `--follow --resume` on a pipe, under an unused name, saved all of it | Only files refused that | Both do |
| Lines that end in CR gave "more follows the first JSON value". A follower waited for ever and said nothing | | A message that names the cause |

Reading the code then gave five more, each shown by a test. A copy that awaited its truncation was taken for that of the next rotation, which doubled lines.
During that wait the follower proved its feed, though lines could be missing. A followed path could be loaded once it had been rotated while the follower was down.
And our first fixes missed files that all start with the same few lines, and a new name after the old file was compressed.

`UnseenRotationTest`, `RenamedFollowerTest` and `WriteNameTest` keep them all.

## Options that lost

| Option | Why |
|---|---|
| List subfolders as if they were the folder | A backup there, or another feed's files, would be read from their first lines |
| Ask at every truncation with no copy beside the file | `olddir` would stop a follower every night |
| A pointer for each new file | 1,000 feeds that rotate hourly would push out every finished load within a day |
| Find other followers in `/v1/runs` | It takes the `publish` role |

Our first count of arrivals took a file that had stayed empty for a missed one, and 10 of 46 busy runs asked. It is now held open, and passed over if it is still empty.
Five of those ten still ask: two with `shred`, and three whose identical lines left the folder and were removed, which looks like an edit.
After the fixes, none of 171 runs of followers lost or doubled a line unasked.

## What is left

- A file that is copied to an unrelated folder, truncated and filled with the same bytes, all unseen, leaves no trace. The kernel reports a truncation as any other write. It is [an assumption](../../docs/guarantees.md#assumptions), with a test.
- A slow copy into a subfolder, of lines that recur, is a needless question, and so is `shred`. They are [known issues](../../docs/known-issues.md).
- A load or follower that had a name under 0.3.0 is found only under that name, the follower until it has started once. Under another name it is new work. The manual said "any name", and now says this.
  For a load that is the rule of both releases. For a follower it is a [known issue](../../docs/known-issues.md), and no assumption: its note holds the file's identity, so the evidence is there.
  Mending it takes a way for a writer to find bookmarks by that identity. `ReleaseThreeLoadsTest` keeps both.
