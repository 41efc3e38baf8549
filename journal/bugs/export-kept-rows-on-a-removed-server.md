# A slow export kept rows on a removed table server

- **Found by** running an earlier tester's script again, once `table-servers remove` waited for the server's disk to be empty.
- **How it showed:** The groups moved, but the command waited out its two minutes while any export ran. The server deleted its chunks 18 s after the export's end.
- **Cause:** Not the export's hold, which was the first guess. An origin that reads a placed table stays connected to every server until it has the last chunk, and a node deletes no file while another is connected for it.
- **Fix:** A server with no part withdraws the manifests that all the others have. It closes their links and refuses new ones, and the reader gets the rest from the others.
- **Test:** `PlacedStoriesTest.aSlowReaderKeepsNoRowsOnARemovedServer…`, which also reads to the end, and the script `history-lookups-keep-a-server-from-being-removed`.
- **Cost:** None known.
