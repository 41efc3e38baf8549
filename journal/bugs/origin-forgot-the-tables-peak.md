# An origin forgot the table's peak

- **Found by** the audit's `watched-caps`.
- **How it showed:** A host at its cap kept trying a chain that started before the table's peak, and no fresh snapshot came.
- **Cause:** Only the table in memory that had seen the peak knew of it.
- **Fix:** Each origin keeps that position in `chunks/last-shrinking`.
- **Test:** `LastShrinkingTest`, and the audit's `watched-caps`.
