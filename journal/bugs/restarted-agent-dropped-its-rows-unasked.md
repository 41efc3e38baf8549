# A restarted agent dropped its rows with no permit or notice

**Found by** an independent test of hosts.

**How it showed.** An agent was restarted during a rollback. Its attached readers were refused 4 s later, while another agent held the only permit.

**Cause.** A table that the host may not start on was taken to have no readers, though it had inherited some.

**Fix.** It goes through `Drain` if it has any.

**Test.** `DrainStoriesTest.anAgentThatRestartsInARollback…`, and `restarted-agent-drops-its-rows-without-a-permit.py`.

**Cost.** Its readers stay on the undone version until its turn, as those of an agent that was not restarted do.
