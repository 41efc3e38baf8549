# The way back doubled a followed file

**Found by** an independent test of standbys and `write`.

**How it showed.** A `write --follow` moved to the new cluster, saved 1,000 lines, and moved back. After the backup's publish they counted 2,000.

**Cause.** Bookmarks were carried only forward, so the writer went on from where it had left the old cluster.

**Fix.** `follow --send-erasures-back` moves the old cluster's bookmark of each file that has gone on in the new one, in the form that release 0.2.0 reads if need be. The writers now reopen after that command. The bookmark then counts as copied again, so a repeat sends nothing. A copy moves such a bookmark whatever its number, as the old cluster's numbers are now the lower ones, and a second move forward would find a stale place.

**Tried and dropped**, on paper. Sending the places from the running follower: it has no `write` role there, and would race with the writer's start.

**Test.** `ReloadTest.aFollowedFileGoesBackAndForth…` and `theWayBackStopsIf…`. With its third step in the new order, the script counts 1,000 with either release as the old cluster, also after a second move forward.

**Cost.** Writers stay closed while the command reads both tables.

**A writer that is reopened before the command** saves its lines again at the old cluster, which cannot know of them. The follower copied those too, and the command noticed only if that writer had made few writes. Each bookmark now keeps the note that was last copied. A copy that moves a file which has also gone on here is refused whole, in either direction of a move, so each cluster has each line once. `--allow-doubled-lines` goes on. `ReloadTest.aFileThatHasGoneOnInBothClusters…` shows it. At first a copy with this cluster's very note passed, so a writer that came to the same line in both still doubled (`soDoesOneThat…`). On real processes, with release 0.2.0 as the old cluster, the follower stops, and in the manual's order it does not.

It costs 9 bytes a bookmark.

**A `write --follow` of release 0.2.0 at the new cluster** turned that check off, because the way back handed a file over with a write of the same form. The handover now names itself (`Follows.HANDOVER`), and the old form is checked like any other. `ReloadTest.aFileThatAWriterOfReleaseTwo…` was expected to fail. With a real writer and old cluster of 0.2.0 the follower stops and the new cluster counts 100 lines once. In the manual's order it goes on.
