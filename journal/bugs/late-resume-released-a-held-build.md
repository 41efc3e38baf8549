# A command that a frozen origin read late still acted

**Found by.** An independent test that froze an origin.

**How it showed.** A thawed origin read an abandoned `rollout resume`, and applied it to the next version, which had `--hold`. Once the command named its version, it could still end a later pause. Late copies of `rollback`, `forget`, `adopt`, `sources retire` and `cut release` acted too.

**Cause.** Nothing told the origins that a request's caller had gone on to another origin, or given up.

**Fix.** One rule: a command acts only while its ticket is open. The caller opens one in the replicated state, and ends it before it returns, or waits until it has lapsed. The ticket is checked in the entry that applies the command, and for a rollback in the one that commits it. `set-aside replay` is checked one entry earlier, as its changes must pass the leader's checks; it is a write, and like any other may be saved after a timeout.

**Tried and dropped.** Only weighed. A count of steers mends `resume` alone. A deadline alone leaves a copy alive after another origin has answered. One turn for all commands makes a job's `cut release` cancel a rollback.

**Test.** `LateCommandsTest` sends each command's own request again after it has ended. `RolloutTest.aLateCopyOfAResume…` and `.aRollbackCommitsOnly…`. A script that freezes one of three origins on a `resume` loses the later pause with 0.2.0, and keeps it now.

**Cost.** Two more requests for each command. One that loses all origins returns up to 17 s after it began, and a rollback 45 s after its last answer. A killed `rollback` no longer goes on by itself. The control state has format 3. An HTTP caller that sends no ticket is as before: nothing shows that it has left.
