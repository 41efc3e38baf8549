# `follow --reload` dropped writes that were made at the standby

**Found by** the manual, which had it as a caveat.

**How it showed.** A write with no source that was saved at the following cluster left the table with the next reload, and nothing said so.

**Cause.** The followed table is stamped as holding every change up to its position here.

**Fix.** The ledger notes the last such write in the seed. The follower refuses a table that would drop it, until it is run once with `--drop-direct-writes`. Erasures do not count, as the list keeps them.

**Tried and dropped.** Refusing such writes while following was weighed and not built: a side-by-side upgrade moves its writers while the follower runs.

**Test.** `ReloadTest.writesThatWereMadeAtTheStandbyAreDroppedOnlyOnRequest`, which fails without the fix. A replay during a reload had no test, and now has `aRecordThatIsReplayedDuringAReloadBesideAConnectorIsAppliedOnce`.

**Cost.** A stray write stops the standby at its next reload. Writes that release 0.2.0 saved are not counted.
