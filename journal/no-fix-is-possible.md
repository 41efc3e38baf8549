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

## The second reading

| Case | Verdict | Left to try |
|---|---|---|
| An only voter | Holds as worded | A subscriber or `Writer` that knows later members could refuse it |
| A killed `publish` | Holds only for about a round trip | The first ticket now lasts 3 s. List a pending commit in `versions` |
| A `ttl` at an outage | Holds if all origins die | A leader that survives knows that it never committed what one follower has |
| A lone origin's clock | Holds only across a reboot | Within one boot, the boot clock measures the downtime |
| A taken address | Holds | |
| A typed position | Holds if it is slightly off. Not shown for a lost history | After `adopt`, the origins know that a history was lost |
| No leader epochs | Holds only for changes that nobody watched | The connector can see whether the new leader was in sync. Refuse a stamp only across another kind of change |
| A lost part | Holds for a first build and a small file | Carry the number of parts through backups and standbys. Demand a count once a table's builds have given one |
