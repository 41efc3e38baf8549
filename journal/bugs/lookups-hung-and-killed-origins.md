# `history` lookups hung an origin, or ran it out of heap

- **Found by** independent tests under stress.
- **How it showed:** Four abandoned lookups of a wide, busy row kept an origin from answering HTTP for minutes. Four lookups in each of ten tables ran a heap of 1 GiB out.
- **Cause:** A lookup compared the whole row for each change, on the request's virtual thread, and went on without its caller. The limit of four was for each table.
- **Fix:** Lookups of all tables share `LookupRoom`, which is sized by the heap and the cores and gives each a real thread. Every reader's job ends when its connection closes. Changes that cannot be among the last `limit` are applied together, and not compared.
- **Test:** `LookupRoomTest`, `PastReadersTest.aLookupEnds…` and `aShortHistory…`, and the scripts `abandoned-history-lookups-hang-an-origin` and `lookups-of-hot-keys-kill-an-origin`.
- **Cost:** An origin with 1 GiB of heap runs two lookups at a time. Others wait for up to 10 s, and then get 429.
