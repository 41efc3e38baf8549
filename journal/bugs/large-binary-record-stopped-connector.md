# One large binary record stopped the connector at every start

**Found by:** An independent test of the clients and connectors.

**How it showed:** A record of 11 MB with mostly zero bytes got 413, and the connector exited.

**Cause:** JSON spells a control byte as six, which took the request past 64 MiB.

**Fix:** A lone record that gets 413 is set aside, and its partition goes on.

**Tried and dropped:** Only weighed: base64 wherever it is shorter would change how reads spell text.

**Test:** `KafkaGapsTest.aRecordThatOutgrowsARequest…`. It failed without the fix. The script that showed the bug holds now.

**Cost:** Such a record is not saved. It must be sent again in parts.
