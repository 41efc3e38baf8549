# A table in a shared file

Each deploy of a bidder reloaded the whole table, in 22 s at best. A prototype had shown that today's store can lie in one file on a tmpfs, for readers that register nowhere.
It lacked pages, text, renewed dictionaries and a replica, and it assumed a tmpfs of its own. [The manual](../docs/internals/shared-file.md) has the result.

## Addresses

A process has one range of addresses, whose base is a constant to the compiler. A Java process may map many files into it.

| Option | Verdict |
|---|---|
| Every process maps a file at the writer's offset | Two agents' files collide, and so do a reader's own tables |
| Offsets in the file, with a base passed to every access | Touches every method, and loses the constant |
| Regions of 256 GiB, with the high bits taken from the block at hand | 15 tables to a process |
| **Each block holds distances from itself** | Chosen. One addition in a lookup. Copying an index or a list of pages is now a loop, where it was a `memcpy` |

## A tmpfs that others can fill

Reading a hole allocates a page, and on a full tmpfs that is SIGBUS. An expired view or a rotted slot can read any address. So the file has no holes: it grows by `fallocate`, and a reader maps only what it has, with
anonymous zeros beyond. Zeros fail every check, so a reader that meets "damage" asks for the size again, and retries if it grew. No read that succeeds pays for this.

With whole 2 MiB slabs, a small table would take 2 MiB for each of some 50 sizes of cell. The file's units are 64 KiB, and huge pages are made by position in the file.

## Takeover

| Question | The prototype | Now, and why |
|---|---|---|
| Undoing half a step | A log of old slots, which needs room for the largest write | One mark for each altered shard. Images already say which step made them, and what they replaced |
| Free cells | All retired, so a crash loop swelled 39 MB to 1,320 | Freed cells are zeroed, which erasure needs anyway. So a successor can tell free from retired |
| Writers that each die within a view's lifetime | | One that inherits much garbage waits a second and frees it before it goes on |
| Pages | None | A bit in the slot, so that no other row is read. The hash gave up a bit for it |
| Room for a switch's directory | Allocated | A ring of eight in the header. A switch then cannot fail half way, and the eighth expires old views |

Our first design put the dictionary's address in each state. That is wrong: a renewal packs a row anew under its old step, with ids that the old block lacks, and a match would miss the tag. Readers take the newest block.
A writer killed between a name's locator and its cell would have left its successor with an id that readers cannot find. We found both by reasoning, before any test.

## Is the successor serving?

The design says that a table which is taken over passes the same tests of history and version as one from disk. History is simple: the bookmark holds what a manifest would.
A host that starts from disk, though, refuses a halted version and goes back to the live one. Here the readers have been reading that version all along.

| Option | Verdict |
|---|---|
| Judge it as a host that serves this version | Our first choice, and wrong. The agent was ready at once, so new bidders started on a halted or rolled-back version, and no restart could take a host off one |
| Refuse attached reads until the verdict | Every takeover would fail reads until its first tick |
| Keep running readers on the halted version, and refuse new ones | No bidder could start on that host until the next build |
| **Judge the agent as one that has served nothing, and answer its readers meanwhile** | Chosen. It leaves the version in place, before it is ready. Their staleness is unknown only while it knows the version to be undone |

The price is that a running reader's version goes back when a new agent leaves a halted one. Its position does not.

A successor used to make staleness unknown until its first tick. It now keeps the last agent's bound, with that tick's epoch, so that it can drop the bound if the origins have abandoned the epoch.
It also wrote a whole checkpoint after each takeover, because only the manifest said where the old one stood.

## When another file takes the path

Deleting the folder stranded readers, as only a writer marked a file as superseded. Now both sides look at the path once a second, which costs a reading of the clock for each view.

An independent test then saw readers go from position 3,202 to 617: an agent with another slice, an old disk and no source had replaced their file. A rule in the agent would miss a deleted file and a dropped table, of which it knows nothing.
So the reader decides, and declines an earlier state until that proves to be the head.

A new table is different: it may pass through any version before the agent is ready, so its file gets its name only then.

## What was run

| Trial | Result |
|---|---|
| 2,000 kills of a writer, a third of them while it started or took over, with a view lifetime of 20 ms | 2.3 million right views, 7,058 expired and none wrong, through 825 versions. The file ended at 12 MiB |
| 5,000 damaged files | Every read was right or refused, and a load mended each |
| 100 kills of a real agent, during changes, refreshes and rollbacks | No read failed, was wrong or understated its age |
| The torture test without the floor's check; without the undo | A wrong row within seconds; a successor that fails its own check |
| A tmpfs of 16 MiB that another file had filled | 20 steps refused whole, and every read right |
| A reader in Python, written from the manual | Agreed with Java on 1,800 rows of every kind |
| An agent with 2 million rows of 1 KB and 2,000 changes a second, on a very busy machine | 0.29 of the text, all on huge pages. The same size after three kills. Current 3.6 to 5.3 s after each start, against a target of 3 |
| Over 1,200 kills of six real agents, under readers in Java and C, at a load of 100 to 300 on 32 cores | 6.2 million views, none wrong, failed or understated. The run then stopped short of 2,000, and of its check of memory, as an agent was not ready in two minutes. A shorter run had ended on the same limit, and kept no log |
| 800 more such kills, on a smaller table | 3 million views, none wrong, failed or understated, and no stall. One file ended at 1.3 times that of an agent that was never killed |
| An agent with 10 million rows, on a quiet machine | Current 1.7 to 2.3 s after each start |
