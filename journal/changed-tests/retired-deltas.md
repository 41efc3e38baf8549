# How many retired deltas are kept

`RetentionTest.whatIsKeptLevelsOffOverTwentyRefreshes` expected exactly seven manifests from the fifth refresh on, as three retired versions kept their deltas.

They now keep them for as long as all are together smaller than the snapshot, so that a host which missed some versions need not load a whole table.
The test's deltas are a tenth of a snapshot each, so nine stay. It expects the exact count after each of the same refreshes, and 13 from the eleventh on. It injects no fault.
