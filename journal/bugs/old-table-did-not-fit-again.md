# An agent could not fit its old table again

- **Found by** the audit's `watched-caps`.
- **How it showed:** An agent that had filled its cap with rows of 100 KB dropped them for a chain that overflowed. Its own checkpoint then did not fit, and it stayed unready.
- **Cause:** A stage asked for a slab of each row's whole size, though such a row lies in small pages. In a file that slab takes up to 2 MiB, and a restore was allowed 64 KiB over the cap.
- **Fix:** A restore into a file asks for nothing by estimate, and may pass the cap by 2 MiB.
- **Test:** `RestoreAtTheCapTest.alsoLargeRowsAmongSmallOnes`.
- **Cost:** Such a table can stand that much, and one row, over its cap until it is replaced.
