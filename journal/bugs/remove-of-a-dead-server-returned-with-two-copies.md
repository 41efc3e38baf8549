# `table-servers remove` of a dead server returned with two copies

- **Found by** an independent test of replacing table servers.
- **How it showed:** Two of five servers had died 5 s before, and one of them was removed. When the command returned, 28 of its 40 groups were on two running servers.
- **Cause:** [The earlier fix](remove-returns-with-two-copies.md) held back only a server that answers. A silent one's move ended as soon as the newcomer had the part, and the other silent server kept its place for its minute.
- **Fix:** Where a part has a silent server that is removed, any other silent server is replaced first, and at once. So the removed one's last move is the one that gives three answering copies.
- **Not taken:** Holding the move until the other is lost leaves the part with no majority for a minute, beside a whole copy that does not count. A wait in the command alone would be forgotten when that is run again, and would not help callers over HTTP.
- **Test:** `PlacerTest.aDeadServerThatIsRemovedIsTheLast…`, and the script `remove-of-a-dead-server-returns-with-two-copies`.
- **Cost:** A server that was only restarting loses the parts that it shared with the dead one, and copies its share again.
- **Limit:** Of two dead servers that are removed at the same time, one must leave first. There are three copies once both commands have returned.
