# After a restart a host served the version that it had vetoed

**Found by:** An independent test of the core, on real processes. Release 0.2.0 does the same.

**How it showed:** A review compared each build with the table that its host served, and refused the live version. After a restart it was asked again before the host had read any table, and let it through.

**Cause:** Vetoes were only in memory. They [had left the file `served`](host-stuck-behind-a-vetoed-link.md), where they only made a first load be reviewed, once every load was.

**Fix:** `served` lists the vetoed versions past the one that was served, and `Admission` starts from them. An adoption clears them, as the numbers then mean other builds.

**Not taken:** Asking again once the host is ready on its old table. The host may not have read that table by then either.

**First attempt:** It saved a veto as it saves a switch, so a full disk spoilt the whole note, and a restart then served nothing. `AdmissionStoriesTest.onARetiredVersionARestartMendsRot…` caught that.

**Test:** `RestartStoriesTest.aVetoOutlastsRestarts…`, which fails without the fix. The four tests after it show what is not refused, and `ServedNoteTest` reads the earlier formats. The finder's script holds.
`AdmissionStoriesTest.aHostThatIsLeftOnARetiredVersion…` was wrong: the rows change between its two turns, so it could pick one key twice and rot nothing. It now picks two.

**Cost:** `served` is format 3. A restart no longer takes back a wrong veto: that needs an empty folder or another publish.
A host that has served nothing of that log notes nothing and is asked again, as a new host would be. So is one whose disk did not take the note. The reason is not saved, as it may quote rows.
