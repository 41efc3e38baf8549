# The log by group

A host that held a tenth of a table received all of its changes: 840 KB/s for the harder target's host, so a relay could feed only 50 of them.
Now a batch's chain covers a hash tree of the 64 groups, and a host is sent only its own changes, with a proof.
