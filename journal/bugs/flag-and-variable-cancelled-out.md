# A switch that was given as both flag and variable was off

**Found by:** An independent test of the ports and commands.

**How it showed:** `TIDEMARK_DRY_RUN=true tidemark publish --dry-run` published.

**Cause:** The variable is picocli's default, and picocli sets a switch that is given to the opposite of its default.

**Fix:** A switch that is on the command line gets no default from the environment.

**Test:** `SwitchesTest`, for every switch of every command. It failed without the fix. The script that showed the bug holds now.

**Cost:** None.
