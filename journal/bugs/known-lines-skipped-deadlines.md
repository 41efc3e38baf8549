# Exported lines skipped `--values-are-deadlines`

- **Found by** an independent test of publishing.
- **How it showed:** Rows whose lines were as in the export got no deadlines.
- **Cause:** A known line was taken for its exported row, though the flag changes its meaning.
- **Fix:** No line is taken unparsed if the options alter it. Such builds parse every line.
- **Test:** `DeadlineColumnsTest.aLineThatTheOriginKnowsIsStillConverted`.
