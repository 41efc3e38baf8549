# Faults found in the store and in core's encodings

| Found by | What happened | Cause | Fix |
|---|---|---|---|
| `RotTest`, on its second seed | After a repair, a shard failed its scrub again | We checked only that a slot led to a sound header of the right shard. The likely path: a slot rotted into a neighbouring row's address, and discarding the damaged shard freed that row under the repaired one | A slot counts only if the header carries the slot's hash and the allocator has the block in use |
| `RotTest`, round 6,349 of seed 3131170936021 | A shard that had not been touched lost its whole index, and answered "no such row" | An *empty* slot rotted into an address. Its hash bits were zero, and so were those in an index block's header. The repair's new index happened to be put at that address, passed for the slot's row, and was freed. A second free then returned a slab that was still in use | Blocks that are not rows are marked so. Retiring a block twice now throws |
| `TableTest`, 1,000 open views | The heap ran out | A view that found no free place doubled the places, then searched the same 64 again | Probe at random |
| `EncodingsTest` | A batch or chunk with an empty compressed block threw an index error from zstd-jni, not `MalformedException` | The library reads the first byte without a check | Refuse the empty block first |
| `EncodingsTest` | Ten-byte numbers had several encodings | Bits past the 64th were dropped | Refuse them |
| `rig sim --seeds 10000`, in an 8 GB heap | The heap ran out | The action that frees a forgotten table held its spare pages, which held their workers. In the simulator those lead back to the table, so no table was ever collected | The spares hold their workers weakly |

The first two passed the default 1,500 rounds on the first seed tried. Since the fixes, 400,000 rounds
of the failing seed pass. The model test found nothing in 3,000 histories.
