# A failed `EXEC` loosened the staleness limit

**Found by:** An independent test of the ports and commands.

**How it showed:** A transaction raised the limit, failed, and left it raised. Also, `HELLO` set no limit from a name that came before
`AUTH`.

**Cause:** A refusal took back the replies but not the settings. The name was looked for only in the last two words.

**Fix:** Any refused command puts the limit and the protocol back. `HELLO`'s options are read in order.

**Test:** `RedisServerTest.aTransactionThatFails…` and `helloTakesTheLimit…`. It failed without the fix. The script that showed the bug
holds now.

**Cost:** None.
