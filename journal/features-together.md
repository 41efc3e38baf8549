# Features against each other

Someone who wrote none of 0.5.0's features read each against the promises, and tried the likeliest ways to break it on real processes. The scripts are in `known-issues/src/test/leads`, unless a folder is given.

| Script | Tries | Result |
|---|---|---|
| `faulty_relay.py` | A relay that spoils one group in seven ways, for hosts that follow live, get a large write, or restart behind a backlog | None of 1,872 dumps was wrong, with 543 excerpts spoilt. A host without its check of groups did give wrong rows. Every host went to the origin, within 13 s |
| `former_hourly.py` | 288 stories of a row, under a nightly build that keeps an hourly one of 0.4.1 | Two rows were silently empty where they should be absent, as the live row was trusted to have gone through the same. Mended, and it passes |
| `restrictions.py`, `kafka/restricted_feed.py` | Blocks, freezes and limits, with killed leaders, feeds, standbys and restores | Nothing was lost or slipped in. At the limit, an increment of 5 by 2,500 was refused, and a `Writer` of 0.4.1 called saved writes unknown. Both have fixes, which were not run here. The connector was not shown a full table, as the script's first limit was too high |
| `parts.py` | `publish --part` with lost, repeated and empty files | **A lost file was published,** as `--part` turned off every sign of one. A blocked writer could send any part but the first. One part that was run again hung. All mended, and it passes |
| `builds/builds-match-their-model.py 1-6 --placed --parts` | Builds on table servers from two commands | 1,980 states matched the model |
| `content.py` | Ruined builds, and right ones that look like them | Dropping yesterday's dated counter was refused. It has a fix, which was not run here |
| `placing.py` | Cuts, edits, a held rollout and a rollback from before `table place`, after all origins restart and one is emptied | It held. The other two origins had not been seen to drop their chunks, in 100 s |
| `late_rollback.py --place` | A rollback from a version that was rolled forward, with erasures and misfit increments on both sides | It held. It has not run to its end without `--place` |
| `wrong_tags.py --placed` | The runbook's revert under load, with a killed leader, a slice and a standby | It held |
| `past_after_recovery.py` | `revert` and `--at-time` after a takeover and a restore | Reading showed that both went by the held time, and so missed changes. That was mended before the script first ran, and it held |
| `operator_roles.py` | The roles of the new commands, and a certificate's name, over TLS | It held |

`PastModel` was written from the rules before `revert` was read. Its author then changed six readings at the request of the feature's author, so it is less independent than it began:
where a build acts, what an earlier revert counts as, a change that is reverted twice, an overwrite between a cut and its publish, which tags a `put` touches, and a build that deletes a row.

The first stamp of a Kafka source was only read. So were `publish --merge` and the changes to elections and frames, although the record check ran over the last two.

## The scripts of earlier bug hunts

All 421 cases ran once, on commits from 02abb67c to ca0179fe. They did not run with their triggers left out. Four more scripts run 0.3.0 beside this release, and are retired. None showed that its bug had returned.

| Cases | Outcome |
|---|---|
| 376 | Held as they are |
| 34 | Stopped before their trigger for want of one of the changelog's steps. They held under [the adapter](../known-issues/earlier/sitecustomize.py), which has had a second reading, though not of its later steps for certificates, `origins remove` and a rollback's 202 |
| 4 | Ran out of time on saturated cores, and held on more: three of `write --follow`, and `ttl-counts-from-before-an-outage`. That one twice had writes unanswered for 60 s after all origins restarted with slow connections. The cause was not traced |
| 1 | `restore-counts-old-increments-in-the-new-window` gives no `made`. Its copy in `known-issues` does |
| 6 | Still do not reach their trigger, and need adapting by hand |

Of those six, `failed-refresh-adds-no-staleness` and `restarted-agent-hides-old-version` need a host that stays behind, and theirs are probably drained now.
`expiring-authority-passes-check` and `crowd-starves-cold-relays` need a subscriber's certificate. `removed-rate-limit-returns-when-origin-thaws` gives a rate of 0, and `newer-erasures-stop-a-whole-restore` erases without naming a table.

The adapter's flags would hide a wrong refusal, so it is only for these. For most, the refusal was told from the step at which the script gave up, and not from its message.

On the release's product code (15f97712), 419 of the 421 held, with the adapter and [a patch](../known-issues/earlier/adapted.patch) for five of those six. Both have had a second reading.
Adapting `failed-refresh-adds-no-staleness` showed that [its bug had come back](bugs/failing-refresh-added-no-staleness.md#it-came-back-with-draining), so our guess above was wrong. These two failed:

| Script | Result |
|---|---|
| `crowd-starves-cold-relays` | 97 of 2,000 were fed, on busy cores. It is a known issue |
| `healed-region-fetches-table-several-times` | Three versions crossed 1.9, 1.0 and 2.0 times. To see whether that was new, it ran once more on each release: 1.0 each time on this one, and 1.8, 1.0 and 1.0 on 0.4.1. It is not traced |

The check of clients' records held three times on that code: with TLS, power cuts and a standby (seed 501), on table servers (502), and through a roll from 0.4.1 (503). That is 319,135 reads and 349 faults.

| Step | Scripts |
|---|---|
| A ticket | `vetoed-build-wipes-counters-of-next-build`, `rollback-with-a-used-id-ignores-its-target`, `host-serves-dropped-table-for-good`, `agent-on-empty-disk-serves-dropped-table`, `await-position-passes-on-dropped-table`, `dropped-table-stops-removal-of-others`, `drop-during-large-write-leaves-its-rows`, `relay-keeps-snapshot-of-dropped-table` (two cases), `restart-on-lost-rollback-stays-unready`, `drop-under-load-stops-writes-of-other-tables`, `dropped-tables-exhaust-origin-heap`, `rollback-leads-through-the-undone-version`, `chain-through-rolled-back-version`, `lagging-origin-calls-its-own-table-another-cluster` |
| `--force`, to or from one origin | `publish-during-origins-add-is-on-one-disk`, `origin-on-its-first-disk-acknowledges-lost-writes` (two cases), `old-addresses-hide-subscriber-from-adopt`, `restarted-relay-keeps-dropped-table-after-origins-change`, `host-never-loads-new-table-after-origins-change`, `added-origin-ends-cuts-early` |
| `--give-up` | `rerun-of-restore-hides-missing-records`, `adoption-keeps-old-logs-time`, `review-skipped-on-adopt`, `adoption-on-small-tmpfs-drops-the-only-table`, `adopt-serves-the-backups-state` |
| `--erasures` | `publish-during-restore-revives-erased-row`, `restarted-origin-refuses-writes-after-restore`, `damaged-erasure-list-stops-restored-tables-writes` |
| `--shared` | `readyz-names-tables-to-anyone`, `renewal-with-wrong-certificate-passes-check`, `only-first-address-of-name-is-tried`, `rows-flow-after-authority-removed` |
