# Copied numbers are never acknowledged

| Old test, in `WriterTakeoverTest` | New test | Why it is as strict |
|---|---|---|
| `eachWriterGoesOn…` expected retries of copied writes to be acknowledged | Each gets `writer_not_copied` with the exact `copied_seq` | That acknowledgement was [the loss](../writers-at-a-standby.md). The requests and the final total are the same |
| It and `oneWithOtherChanges…` expected `reused_number` for other changes under a copied number | `writer_not_copied` with the exact `copied_seq` | Still a refusal, with the same totals |
