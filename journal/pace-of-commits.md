# The pace of commits

A busy table was saved every 10 ms, so a host that asked for frames more often than that gained nothing.
The writer and the leader now shorten their gap in step with the shortest interval that any host asks for.
