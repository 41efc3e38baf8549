# An attempt on data going in and out

The promises were listed from the manual. The stories were chosen after reading the code, and ran on real processes with one origin a cluster, or three where clocks were moved.
Each find has a test. All but the last were seen to fail without their fix; the last was seen on real processes.

## What broke

| Find | Cause | Mended by | Test |
|---|---|---|---|
| **A primary returned after a takeover, and `follow` ran again.** A named writer's counter ended at 11 for 6, and a named load's at 20 for 10 | Both had sent again what was not copied, as the manual says. Only followed files were checked for having gone on in both clusters | The standby records where the last copy left each, and refuses one that moves it | `WriterTakeoverTest` |
| **A job sent its 100 numbered writes again after a takeover**: 10,100 for 5,050. At the primary the same retry saved nothing | "Number 1 is no retry after 64 writes" was a guess, and a test asserted it | The first write's fingerprint is kept for good, and travels with the cursor | The same |
| **A load with no name exited with 0, and none of its 300,000 lines was saved.** The origins had gone back to old copies under it | The copies held the end of an earlier run of those bytes, which passed for a twin's | A twin's end has a higher number | `NamedLoadRaceTest` |
| **So did the plain retry of a killed `--again`**, across a restore: 600,000 for 1,200,000 | Only a run with the flag noticed that its attempt was undone | Every run does | The same |
| **A finished load of 0.3.0 was saved twice after a restore**, also from a backup that 0.4.0 took. The manual advises running it again | Backups hold no finished run of that release | They do hold its index of runs, so the command asks | `ReleaseThreeLoadsTest` |
| `--name "$UNSET"` on short standard input counted each retry | An empty name was no name | It is refused with increments | `WriteNameTest` |
| `check` did not call an erasure overdue on a host of an abandoned history, which still served the row. It did call it cut off | That host's position was past the erasure's | It counts as far as the histories are shared | `ErasureDelaysTest` |

| Option that lost | Why |
|---|---|
| Leave the doubled writes out of the copy | The log does not say whose each change is, and a writer that started again at 1 may have sent other ones |
| Stop a copy only where fingerprints match | A copy has the last 64 of a writer, and those that were sent again can be earlier |
| Stop only for a load's first attempt, as `--again` in both clusters may be meant | Built first. A repeat that was run again at the standby ended at 30 for 20. If the first attempt was in the same piece, the repeat's note hid it too: 40 for 20 |
| Refuse every number 1 past 64 copied writes | It needs no new field, but stops every program that follows the manual of 0.3.0. The field costs 9 bytes for each named writer in a batch |
| Put the finished runs of 0.3.0 into new backups | Neither a subscriber's backup nor one of 0.3.0 would have them |

## What held

| Story | Result |
|---|---|
| Short and long named loads of 0.3.0, run again after an upgrade in place and side by side | Nothing saved |
| `follow` killed after its seed, a reload, a takeover, and a restore from the standby's subscriber | Loads saved once, writers told `copied_seq` |
| Keys, names and values with NUL, broken UTF-8, a byte-order mark or the look of a number; empty rows; a row of 4 MB. Through both ways of `follow` and both kinds of backup | Equal exports |
| Three backups into one folder; two restores at once | One whole backup; one equal table |
| A killed or finished restore, run again with another list of erased keys or another backup | Refused |
| A stamp of 0.3.0 across the upgrade, and one from before the old copies; stamps of a lost history and of the log before a restore, with `--force` | Exact; refused |
| `s3://` as a path; a full standard output | Exit 2; exit 1 |
| Five settings of logrotate, six rotations each, three of them with the follower frozen. Five starts under changing names | Exact, or asked. With files of equal bytes four settings asked, `copytruncate` among them |
| A lost version with the host's log deleted, and a rival build; a delta retaken beside the other history's log | The lost state was served whole until `adopt` |
| A new host beside a relay that was cut off; two hosts beside one that had restarted | Ready in 5 s; after the 30 s, with unknown staleness |
| A frozen host, four days after an erasure | Named as overdue |

## The new assumptions

| Assumption | Is there evidence? |
|---|---|
| Whole builds, Addresses, A subscriber's disk, Kafka's offsets, Changes of origins | None was found. These were judged on paper |
| Rotated files | A folder can show that a rotation happened, but not that it held lines |
| Stamps that name no history | None at the origins, whose record went with their disks. A subscriber on the lost version shows that they went back, but not which side a stamp is from |
| Rewound sources | **Some.** The origins see that the source was rewound and that the write names no `generation`, which the manual requires. They cannot tell the late try from a right one, so a refusal would also stop right writes of a feed that follows the manual of 0.3.0. Copied numbers are refused at just that price |
| Later versions | **Some.** Every origin holds a version that is held or rolling out, so the leader could check a write against it, and it does count the anomaly. Not refusing is a choice. Only for a build that is not yet staged is there none |
| Shared certificates | **Some.** Two processes under one name are reported, and `credentials` knows what it made. Nothing shows which is the true one |

For those three, no evidence was found that refuses no right input. But the guarantees' words, "it sees just what it would see if all were well", are too strong for the last two.

## Not tried

Kafka, TLS, the way back, lists of erased keys across histories, sources' late tries, the fixes to the verdict on a version, releases before 0.3.0, and large tables.

## A suspicion that was wrong

A copy that ended inside a batch would have no cursors, and the check for having gone on in both clusters would come one piece late. The follower cuts a batch only if it is too large for one write, and none is.
A batch is one entry, and since 0.2.0 an entry is either 256 KiB at most, which is under 38,000 changes, or one proposal, which was held to a write's limits. The 24 MiB that a batch may take are for offsets and cursors.
`WriterTakeoverTest` now copies writes of 100,000 changes among small ones. It passed with no change to the product.
