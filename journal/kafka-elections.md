# Elections in Kafka that may have lost records

## The problem

An unclean election gives lost records' offsets to others. A job that read the lost ones stamps its build with those offsets, and the build drops the others. The connector need never have seen the loss.
Release 0.4.1 marked each new epoch on a topic that allows unclean elections, and asked the first stamp past it. Three tests that were expected to fail showed what that left:

- An operator can order an unclean election on any topic, and the connector may lack the right to read the setting.
- One job's answer covered every later job.
- If the records in the lost ones' place expire up to exactly the saved offset, Kafka answers as it does for an idle partition. `LeaderEpochFileCache.endOffsetFor` gives the start of its oldest epoch for any earlier one.

Kafka keeps no record of an election's kind. `PartitionChangeBuilder` sets a recovery state, which no client can read and the new leader clears.

## The rule

An election is clean if a connector saw an in-sync replica take over. It reports any other before it saves a record of the new leader. The ledger keeps the offset and time, and for the log's retention every stamp past it must answer.

| Option | Why not |
|---|---|
| Ask every stamp past every new epoch | Refuses two nights after each restart of a broker |
| Go on with the topic's setting | Misses ordered elections, and asks about clean ones on such a topic |
| Keep what was watched only in the connector's memory | My first plan. On paper, a partition with no record since a clean election looks missed to the next connector, and an idle one stops it. So the origins also keep the epoch that was last checked |
| Trust any broker's list of in-sync replicas | A broker that is cut off still lists itself. Only the leader's view adds a replica, and any view removes one |
| Need a recent word from the old leader | A killed leader is silent for Kafka's whole session timeout, which operators set. Any broker's word within 5 s counts |
| Trust the last in-sync replica when it returns | It may have lost its page cache. The new log must also reach the last end that the connector saw, which it reads every 50 ms |
| Date a missed election by the next record's timestamp | Producers set those, so `read_at` could pass wrongly. A report has the time at which it is made. Timestamps only choose which elections a source's first check reports |
| One merged note for each source | It would refuse stamps from before the latest election. Eight are kept |

## Upgrades

Origins of 0.4.1 refuse unknown fields, so the connector sends the new ones only when `GET /v1/sources` says that all origins know them. Until then it marks a doubtful epoch as 0.4.1 did, and those marks are judged as before.
A source that no connector has reported on is not asked about a log that begins at its offset. Otherwise the upgrade itself would stop at every idle partition.

A restored cluster enables the feature up to ten minutes late, and lost the backup's notes: `ElectionNotesTest.aRestoredTableKeepsTheQuestion` failed. Only origins need to understand them, so they count from the same entry as [the held time](resent-increments.md).

## What real brokers then showed

A second reader ran the manual's warehouse job through elections. Rolling restarts, a killed and a frozen broker, and restarts of connectors and origins passed. Four stories did not:

| Story | Result | Cause | Now |
|---|---|---|---|
| The connector hears only a replica that is cut off. The leader goes on and dies, and that replica is elected | The build dropped three saved rows | Its old list still named it | No epoch may go unseen, and only the last leader can end a time with none. The list must be from the winner or the leader before it |
| The only replica restarts | Refused for 48 hours. With an idle partition the connector exited | Nobody answered for 5 s | A broker that refuses connections counts as watched, if it is the only replica. So does a time with no leader |
| A broker stops while the origins are down | Refused | The connector asked Kafka only between calls to the origins | `Lookout` asks each broker every 200 ms, and reads the ends too |
| A reassignment adds the preferred replica | Refused | Kafka adds and elects it in one step | An unclean winner is in sync alone, so one with a companion from the old list is clean |

For the first I meant to demand a second broker's word. That refuses a killed leader of two replicas, and two brokers can be cut off together.
A broker that is cut off is fenced, and cannot win until an epoch has passed without it, so counting epochs needs neither. It costs a question when two elections fall within one look.

## What it costs, and what is left

- An election while no connector runs is reported, clean or not. So is a reassignment whose only replica in sync is new, and the election of an eligible replica that was not the last leader.
- The last replica in sync can lose records in a power cut that a job read and the connector never saw. That counts as clean.
- A connector's first report looks back 48 hours by the records' timestamps. A later build whose job read lost records of a backfill is then left to the audit, which has the log to compare it with.

## The stamp that creates a source

Here no log exists, so nothing else can catch a loss. The first connector used to ask only about elections that the records' timestamps put in the last 48 hours, and a backfill's loss passed.
A month-old topic with a clean election and this morning's backfill with an unclean one look the same. So it now asks about every new leader below the stamp, once for the whole topic, and `--start-at stamp` answers. The publish itself is never refused.

| What it might find out by itself | Result |
|---|---|
| The stamp's record is from the partition's first leader | Proof. No question |
| A broker's timestamp, from `LogAppendTime` or a transaction's marker, that is after the election and before `read_at` | Proof. No question |
| Producers' timestamps | They can show that an election is recent, and never that it is old |
| Producers' sequence numbers across the election | A producer that wrote only lost records leaves no gap |
| A consumer group's committed epoch | Nothing says which group was the job's |
| Whether the table has the effects of the first records after the election | It needs a read of the topic from there, fails for counters and for jobs that correct, and passes by chance when a tag is set to what it was |

The origins note such a stamp only under `release-5`, so one from before the upgrade was at first never checked. The connector now also asks about a source that a build started and no connector has touched. That held with a stamp on a real 0.4.1.

The price is one question on most real topics, if the first stamp has no `leader_epochs` and comes before the connector.

`KafkaNightsTest` shows both sides on three real brokers.

## Eligible replicas

Since Kafka 4.1 a replica that has left the in-sync set can still win a clean election. A leader that was alone in that set confirmed itself, and a read that was 30 s old said 64 ms.
Now eligible replicas must answer too. Metadata lacks them, so the leader is sent `DescribeTopicPartitions`. `maybePopulateTargetElr` keeps none while enough replicas are in sync, so a healthy topic costs no request.
Confirming nothing below `min.insync.replicas` would have needed the right to read the topic's settings. The script `eligible-replica-deposes-trusted-leader` holds.
