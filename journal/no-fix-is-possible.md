# Faults for which no whole fix is possible

Each case gives two runs that look the same to the system and need different answers, and says why both cannot be refused.
Each stays in the known issues or the assumptions. A second reader accepted most of them only in part: see the end.

## An only voter on a disk and with flags from before it had peers

- **One run:** a lone origin restarts. It must take writes.
- **The other:** the cluster has grown since. This origin gets its old disk and its old flags, and the others cannot reach it. It must not take writes.
- **Why not refuse both:** no lone origin could restart unattended. Its disk, flags and traffic are the same in both. An HTTP writer knows no members.

## A `publish` that is killed just after its last request

- **One run:** the commit request takes some seconds on a bad link, and the command still waits. It must commit.
- **The other:** the command was killed meanwhile, and the close of its socket is behind the request.
- **Why not refuse both:** a further question to the command only makes its answer the last request. A shorter ticket narrows the window, and refuses slow links.

## A write with a `ttl` that was on its way to disk as an outage began

- **One run:** the entry reached two disks of three. The leader acknowledged it, hosts served it with its deadline, and then all origins died. One of the two comes back with an old disk, which is allowed. The entry must keep its date.
- **The other:** it reached one disk, and all died before that leader could notice. The writer's retry is answered after the outage, and the row has expired.
- **Why not refuse both:** in the first run a retry must be told that the write is saved. The write's time does lie between its first sending and its answer.

A second attempt asked whether the origins could tell the two apart if they stored more.

| Idea | Why it fails |
|---|---|
| Drop an entry that only one of three disks has | In the first run too only one has it |
| The leader syncs a note of each commit before it serves it, and drops what has no note and one copy | It costs every write a second sync, and only moves the window. The power can fail just after that note, or just after one host was sent the change. The disks are the same in both, and none is old |
| Date it in a second entry | That entry then has the same two runs |
| Save the retry anew if its tags have expired | A host has seen the tag live and expire, and sees it live again. An increment in the same write counts twice |
| Answer the retry with an error | The caller sends a saved write again under a new number |

A caller that needs the tag to outlive its answer can give `expires`, and compare that with its clock.

## A lone origin whose clock is ahead at its start

- **One run:** it was down for a day. Tags with a day's `ttl` must be gone.
- **The other:** it was down for a minute, and its clock is a day ahead. No subscriber has connected yet.
- **Why not refuse both:** it must restart unattended after an ordinary outage, and take writes with no subscriber. Each such write needs a date.

## A new caller, at an address that another cluster has taken

- **One run:** an operator points a job at a new cluster, such as a restored one. Its write must be saved.
- **The other:** the address has passed to that cluster by mistake. The job keeps nothing between runs, names no log, and the cluster trusts it.
- **Why not refuse both:** every caller would have to name its log, which breaks each documented HTTP caller and command.

## A typed position that is slightly off, or from a lost history

- **One run:** the job read position 7, and took 1 off a counter on purpose.
- **The other:** it read position 6, before an increment of 1, or position 7 of a history that is lost. The request is the same.
- **Why not refuse both:** a job that reads a subscriber's scan or its own copy of the log has a right position and no cut.

## A stamp by offsets that names no leader epochs

- **One run:** a partition's leader changed cleanly, as it does whenever brokers are restarted. The job read what the connector saved.
- **The other:** the change was unclean, and only the job saw the lost records. The stamp and the connector's epochs are the same.
- **Why not refuse both:** batch jobs commonly have offsets and no epochs, so each restart of a broker would refuse that night's right build.

## A lost part that leaves no trace

- **One run:** a first build has seven parts, or a later one has dropped a few rows and a small file.
- **The other:** that file was lost. The job left no count and no list.
- **Why not refuse both:** the manual of 0.4.0 asks for no count, and its jobs must go on passing.

## An HTTP request with no ticket that a proxy held back

- **One run:** an operator sends `POST /v1/rollback` now, and waits. It must act.
- **The other:** the operator sent it an hour ago, gave up, and has published since. The proxy delivers it now, on an open connection. The bytes are the same.
- **Why not refuse both:** the manual and the commands of 0.4.0 send such requests. A redirect to the same request with a ticket would reach only a live caller, but `curl` without `-L` would do nothing and exit 0.

## A subscriber with a shared certificate that takes another's name

- **One run:** a host dies with its disk, and comes back under its name with the shared certificate. It rejects a bad build, which must be halted.
- **The other:** the host is away, and another holder of the certificate takes its name and rejects a good build. Neither has a key from the first host's folder.
- **Why not refuse both:** after a crash, a fleet on temporary disks would have no canaries, and would fail `check` until each name was forgotten. Nor would that protect a rollout: the holder can report under new names, and reject under one that a wave reaches.

## Two disks of three from an abandoned history

- **One run:** the cluster went back to old copies, and later one origin is given a disk of the history that it left. That disk must be set aside.
- **The other:** two origins are given such disks, and all restart. Two disks agree, one differs, and none records which history the operator meant.
- **Why not refuse both:** one wrong disk would then stop a cluster whose majority is sound. Histories that parted under 0.3.0 have no epochs, so their entries do not even differ in name.

## `?table=` sent to a node of 0.3.0

Only that release's program sees the request, so no change here can answer it. Commands and Java clients use `/named`, which 0.3.0 rejects.
To refuse the plain form on newer nodes would push callers to `/named`, but would break every HTTP caller that follows the manual of 0.4.0.

## A restored table that is dropped before a host has adopted it

- **One run:** the operator wants the table gone. The host, which has the log from before the restore, should delete it.
- **The other:** the operator restored a backup that was too old, and drops the table to restore that host's copy instead. The host must keep it.
- **What it does:** it keeps the copy in both, and `check` names the host.

## A disk that took no write at a rollback, and works at the restart

- **One run:** a host loses power just before a rollback, and restarts with no source in reach. It must serve the version on its disk.
- **The other:** its disk fails just before the rollback. It serves the rollback from memory, loses power, and restarts on the mended disk with no source. It must not serve that version.
- **Why not refuse both:** every crashed host would be unready through an outage. The disk has the same bytes in both, and a second note in memory goes with the power. To refuse the switch instead would keep a bad build served on each host with a broken disk. A 0.3.0 host that was killed before it noted a rollback leaves the same pair.

## A host that is killed at its switch back from a rewrite

This is a choice between three promises, and no proof. A rollback by a switch takes 2 s, a disk holds two tables, and a restart needs no source.
Once the log calls for a new checkpoint, the disk has the old and the new one of the served version, and no room for the version before. A host that then switches back needs seconds for each GB to write it.
Waiting for that would keep the bad build served on every host, to spare one that is killed and cut off in those seconds. That one is unready, and never wrong.

## The second reading

| Case | Verdict | Left to try |
|---|---|---|
| An only voter | Holds as worded | A `Writer` that knows later members now refuses it. A subscriber could tell it of them, but only once it has connected |
| A killed `publish` | Holds only for about a round trip | The first ticket now lasts 3 s. List a pending commit in `versions` |
| A `ttl` at an outage | Holds if all origins die | A leader that survives now tells its followers. Those that elect another without hearing it are in the first case |
| A lone origin's clock | Holds only across a reboot | Nothing. Within one boot, the boot clock now measures the downtime |
| A taken address | Holds | |
| A typed position | Holds if it is slightly off, or if nobody has run `adopt` since a history was lost | After `adopt`, a position now needs its cut. Ask the same while a subscriber reports another history |
| No leader epochs | Holds only for changes that nobody watched | A stamp is now refused where the topic allows unclean elections. For one that an operator orders, a connector that runs could see that the new leader was not in sync |
| A lost part | Holds for a first build and a small file | Nothing. An unknown number of parts now counts as one more, and a job that gave a count must give one to drop rows |
| No ticket | Holds only while callers of 0.4.0 must work unchanged | A setting that refuses orders with no ticket |
| A shared certificate | Holds for a host that lost its disk, and for new names. Not shown while the name's holder is running | Another process's veto and departure are now [refused](bugs/second-process-spoke-for-a-subscriber.md) while the first still reports. Keep who was first through an origin's restart |
| Two disks of three | **Rejected.** To refuse both costs only time, and to go on sets acknowledged writes aside. A disk can also record an `adopt` | The origins [now wait](bugs/stray-disks-outvoted-the-good-one.md) for an operator. For histories that parted under 0.3.0, compare the entries that are left by checksum |
| `?table=` on 0.3.0 | Holds | |
| A restored table that is dropped | Holds, and it takes the safe side | Let the operator name the old log in the drop |
| A forgotten named load | **Rejected.** At its limit it can refuse a new name instead of forgetting an old one, as it does for named writers. A million hashes take 16 MB | A retry is [now a question](bugs/forgotten-named-load-counted-twice.md), unless its load was evicted before `strict-rules`. Let the guards between loads and followers outlast an eviction too |
| A disk that took no write | Holds | |
| Killed at a switch back | **No proof,** as it says. No answer is wrong | Keeping the version before was [tried](bugs/former-checkpoint-went-under-writes.md), and needs all the log since. Write fresh checkpoints of that version too |
| [A paused machine](bugs/paused-machine-understated-staleness.md) | Holds if no clock outlasts the pause | Try the fix for the other machines on a real hypervisor |
| [A slow path](bugs/slow-path-showed-expired-tags.md) | **Rejected.** The runs look alike, but only a read of a tag whose deadline lies between the two bounds need be refused | Refuse or delay those reads, at least for a caller that asks for it |
| [A compacted epoch](bugs/compacted-epoch-looks-truncated.md) | Holds. It refuses both, which costs only time | |
| [Sources that interleave anew](bugs/restore-interleaves-sources-anew.md) | Holds only for changes that no surviving node has. In the finder's run the fleet still had them | Repeat that run with the furthest subscriber's backup. Take the order from a log that a relay or host has kept |
| [A backup of 0.2.0](bugs/what-old-releases-did-not-record.md) that lacks first records | Holds. Two real backups were alike | |
| A corrected file that 0.2.0 saved | The runs look alike, but a refusal need not last for good | It now asks once, after an upgrade in place |
| A rollback on 0.3.0 | **No proof.** It holds only until the three publishes are done, and nothing sees to it that they are | One command for the way back, which succeeds only once the old table is out of reach. [A trial](bugs/what-old-releases-did-not-record.md) showed that it needs a second publishing client |
| [A left-out row](bugs/left-out-row-returned-behind-a-lagging-delete.md) | Holds only because no stamp says when its job judged expiry. It takes no fault | Nothing. Both are now refused, unless the job gives that time |
| [A row that a second run leaves out](bugs/kept-edits-reached-too-far.md) | **No proof.** It gives no two runs | Nothing. The row is now read from the earlier version, or the build is refused |
| [Old increments after a restore](bugs/restore-counts-old-increments-in-the-next-window.md) | Holds for a source that gives only deadlines, and not for Kafka | The third design there drops increments after an election or a sweep. Keep the log's time back until the feeds have caught up |
| [One of three dead](bugs/restart-with-one-origin-dead-stops-writes.md) | Holds. It refuses both | |
| [A lost list of erased keys](bugs/list-of-erased-keys-had-one-copy.md) | Holds with no recent backup and no log. It refuses both | A backup now rebuilds it. So could a log that reaches back to the first erasure |
| [Wrong stamps and short builds](bugs/wrong-stamps-and-short-builds-pass.md) | As for a typed position and a lost part | |
| [A late connector of 0.1](bugs/lag-behind-the-first-release.md) | **Rejected.** Unknown staleness refuses both, for the length of an upgrade. Kafka also knows where it ends | Nothing. `follow` refuses that release |
| [A table's age in a backup of 0.2.0](bugs/copied-table-looked-new.md) | Holds | Show the age as a lower bound |
| [An edited file](bugs/lightly-edited-file-counted-again.md), and [a followed file in a pipe](bugs/write-doubled-a-copy-of-a-followed-file.md) | The runs look alike, but both could be refused: increments now need `--name` | Ask the same of standard input that fits in one write |
