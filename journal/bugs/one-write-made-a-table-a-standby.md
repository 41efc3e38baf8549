# One empty write made a table refuse all others

**Found by** an independent test of roles.

**How it showed.** After a write from the source `tidemark.followed`, every other writer got 429 `copy_behind`, while `check` said OK.

**Cause.** That source alone makes a table a standby, and anyone could name it. A feed's proof and a build's offsets could start it too.

**Fix.** `Copying.checkName` keeps the names that Tidemark gives a meaning for admins, in all three places.

**Test.** `RolesTest`: the rows that name `tidemark.` sources and feeds.
