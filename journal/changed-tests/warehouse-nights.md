# The warehouse's nights on shared cores

`WarehouseNightsTest` kills each connector within four seconds of its first read. Beside other tests its ten or so JVMs share a core or two, and a new connector saves little in that time.
It timed out twice on an overloaded machine. Once, the partition whose stamp it halves had no saved record, so the origins rightly refused that stamp as in the future, and not by the audit.

Its wait for "every partition" was met from the start, as placing the sources makes them. It now also waits for 100 records of that partition, within the same limit.
Its workload, kills, limits and assertions are unchanged, and a second reading accepted the wait.

Running it alone, after the rest, was tried and taken back: that reading found that it eased the timing under which the test had failed. What is left to do is to make a new connector save sooner.
