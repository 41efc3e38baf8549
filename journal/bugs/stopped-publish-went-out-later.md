# A publish that had been stopped went live later

**Found by** an independent test of the core.

**How it showed.** The building origin was cut off while it copied the table to a majority. The command was stopped with Ctrl-C, and `versions` listed nothing new. When the cut healed 14 s later, the origin committed the build.

**Cause.** The origin took an open socket for a waiting caller, and TCP's back-off delayed the news of its close. A rollback had a twin: its ticket stayed open for up to 45 s after Ctrl-C or a kill, and the build committed without another request.

**Fix.** A version is committed only on its caller's fresh word. When the build is ready, the origin asks. `publish`, `restore` and `follow` answer with a new ticket, which the commit's own entry checks. A rollback's answer is its next request. A build that lost its number asks again. Every command now ends its ticket on Ctrl-C or SIGTERM too.

**Tried and dropped.** Only weighed. One ticket for the whole publish needs renewals for hours, and lets a killed command commit until it lapses. A word with no ticket can lie in a frozen origin.

**Test.** `StoppedCommandsTest`. The finder's script published the stopped build before the fix, and holds now.

**Cost.** Three more requests for a publish, and one for a rollback. A stopped command that reaches no origin takes up to 17 s to exit, and a rollback 45 s. A build whose caller has gone holds up the next at that origin for 30 s, a rollback for 10 s. A command that is killed just after its word can still commit until its ticket lapses. The `publish` of 0.2.0, and an HTTP rollback with no ticket, cannot be asked and act as before.
