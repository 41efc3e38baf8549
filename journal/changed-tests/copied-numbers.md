# Copied numbers are never acknowledged

| Old test, in `WriterTakeoverTest` | New test | Why it is as strict |
|---|---|---|
| `eachWriterGoesOn…` expected retries of copied writes to be acknowledged | Each gets `writer_not_copied` with the exact `copied_seq` | That acknowledgement was [the loss](../writers-at-a-standby.md). The requests and the final total are the same |
| It and `oneWithOtherChanges…` expected `reused_number` for other changes under a copied number | `writer_not_copied` with the exact `copied_seq` | Still a refusal, with the same totals |

## A second reading

Both replacements are as strict. The same requests are sent in the same order, each answer is compared exactly, and the totals are unchanged.
`aNewSecondWrite…` lost only its `@ExpectedToFail`. One check went with the behaviour: the old pair showed that a copy carries the fingerprints of later writes, which nothing reads now.

The reading also showed that `aWriterMayStartAgainAtOne…`, which had not changed, [asserted a double](../faults-found/in-and-out.md). The changes below mend that.

| Old test | New test | Why it is as strict |
|---|---|---|
| `aWriterMayStartAgainAtOne…` expected write 1, with its very changes, to be saved again after 65 were copied | That request is refused with the exact `copied_seq`. A write 1 with other changes is saved, and so is write 2 | A start at 1 is still shown, and the total is exact |
| `CursorsTest.aSeededLog…` compared a writer's cursor | The same, with the fingerprint of its first write | One more field is compared |
| `ReloadTest.theWayBackKeepsErasures…` used one writer's name in both clusters at once, at which `follow` now stops | The two later writes to the old cluster have a new name, as the manual says | The changes, their timing and every assertion are the same |

A second reading found all three as strict. The first sends the old request, compares its refusal exactly, and sums every saved write. The third changes only a name and its numbers,
and the stop that it now avoids is asserted by `whatAWriterSentAgain…`.

## A load that is repeated in both clusters

A second reading found it as strict.

| Old test | New test | Why it is as strict |
|---|---|---|
| `WriteTakeoverTest.bothClustersMayRunTheSameInputOnPurpose` had its second round copied unasked, which is [also how a double looks](../faults-found/in-and-out.md) | That copy must first stop with nothing saved, and goes on with `--allow-doubled-lines` | The loads and the exact heads are the same, and two assertions are added |
