# Losing nothing and doubling nothing on the way in

Later changes: [rotated files](bugs/follow-guessed-which-files-were-done.md), [bookmarks](bugs/bookmark-jumped-over-lines.md), [reruns](bugs/rerun-of-write-doubled-increments.md)
and [unawaited writes](bugs/failed-write-went-unseen.md).

The log saves each numbered write once. Two ordinary accidents got round that, before a write had its number.

| Accident | Seen before the change |
|---|---|
| A program makes 1,000 writes and waits for none | Not all were saved, and nothing was said, whether it closed the writer on an interrupted thread, returned from `main`, called `System.exit`, or closed with the origins down (`WriterExitTest`) |
| `write` of 110,000 increments is killed and run again | 116,168 saved (`WriteResumeTest`) |
| `write` of 3 increments loses its answer, and is run again | 6 saved |
| A file of 6 lines is followed, with one restart | 11 saved |

## Unawaited writes

| Option | Verdict |
|---|---|
| A thread that is not a daemon | It covers a return from `main`, but neither `System.exit` nor SIGTERM |
| A shutdown hook that closes the writer | The program's own hooks run beside it, and would find the writer closed |
| **A hook that only waits for the writes made so far** | Chosen. It waits for the timeout at most, even if other threads go on writing |
| `close()` throws after any failure | A program that has handled a refusal would be told again, months later |
| **`close()` throws for failures that nobody looked at** | Chosen. The future notes a wait, a question about its outcome, or a dependent stage |

A stage that ignores failures, such as a lone `thenAccept`, counts as looking: we cannot see what it does. An `allOf` that is
made after the failure does not, since the JDK calls no method of the future for it; `close()` then reports the failure again.
The hook cannot change the exit code without halting its host, so it prints. Failures are also logged after 5 s,
for servers that never close.

`PipelineModelTest` plays lost answers, expired ids, outages with late arrivals, refusals and closing against the ordering. It found no fault in 400 seeds.

## Resuming `write`

The place must be saved in the same step as the changes, or a kill between the two doubles a piece.

| Where to keep it | Why not |
|---|---|
| A local file with a generated writer id | One machine only, and the id expires after a day, with the last piece in doubt |
| A named writer for each input | Names are capped and never forgotten: 10,000 loads would use them up |
| A source | Every build would have to name it |
| **A bookmark in the ledger**: a name, a number and a short note, moved by compare-and-set with a write | Chosen |

Bookmarks can be forgotten safely because an unknown name must start above every number that was forgotten, so a late retry is
refused. Finished ones have a list of their own, so that a busy script cannot push out an unfinished load. No clock expires any.

A whole input is named by its SHA-256, and the note is the last line saved. One more write marks it as finished, after the result is
printed: a kill in between then repeats nothing.

- **Equal inputs at once.** Two scripts that each add 1 to a counter send the same bytes, and both mean it. So a run that finds an unfinished
  bookmark watches it, and takes over only after 3 s of stillness. If the other finishes, an input of one write is saved again and a longer one is not.
  A run that is frozen for longer than that is taken for dead, and both say so.
- **Small inputs without increments take no bookmark.** Repeating them is harmless, and skipping one is not: a delete that was
  interrupted a month ago must not be answered with "already saved".
- **A mended file is other bytes.** Naming an input by its start would resume it, but would also skip the start of a different file of equal increments.

## Following a file

Feeds of increments repeat their lines, so content cannot tell one file from the next; and inodes are reused, and change when a file is copied.
The note holds both: the inode, and a hash of the first and last 4 KiB before the offset. A file is accepted only if the hash fits. The same
inode is tried first, then rotated copies that are no older than the place, then the path. If none fits, the command stops and asks: starting again would double, and
skipping would lose.

Two cases cannot be seen. A file that is truncated and, unobserved, refilled past the place with the very same bytes looks untouched. And a followed file that is
replaced by a copy without its first lines looks rotated.
