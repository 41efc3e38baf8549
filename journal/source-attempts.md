# A source's tries have an attempt number

**The problem.** A source's try got no answer, its retry was refused for what a row held, the row was mended, and the first try was then saved. The source had been told that
nothing was. That late try is, byte for byte, a new try after the mending, so only the request can tell them apart.

| Option | Verdict |
|---|---|
| Keep the refusal only for callers that send a number | Breaks nobody, and leaves the default unsafe |
| Keep it for some minutes | A paused origin or a proxy can hold a try for any time |
| Know a late try by its connection | Proxies pool connections |
| Keep it by a hash of the whole write, as for writers | A retry often carries more records than the try before it |
| Keep it by the offset at fault | Refuses a mended record, and one that was at fault only because of the record before it |
| Keep it by a hash of the changes through the first at fault, until `attempt` is raised | **Chosen** |

All tries start at the source's offset, so any that holds the refused record has the same changes up to it. An idle write does not end the refusal, as it moves nothing.
The hash travels in the entry that declines the write. Entries of earlier releases have none, so they replay as they did.

**Cost.** A caller that mends the row and sends the very same write must add `attempt`; the refusal gives the number. No rule can spare it that and keep the late try out. The manual of 0.3.0
did not promise that such a write is saved. Changes are hashed only for a source that has a refusal. Sources share the writers' cap of 10,000 kept refusals.

**Tests.** `SourceAttemptsTest` failed before, and `LateCopiesTest` has the ledger's cases.

**Later.** Tries do not all begin alike, so [a refusal is now kept by record](faults-found/backups-and-stamps.md#a-refused-record-was-saved).
