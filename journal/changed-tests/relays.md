# Tests changed for the loss of every relay

| Old test | New test | Why it is as strict |
|---|---|---|
| `FailoverTest.withEveryRelayDeadTheOriginsAdmitOnlyAFew`: with 110 subscribers, each origin has at most 32 children, and all go to a relay that returns | `NoRelayLeftTest`, with 150 | The fixed 32 was the bug. Its purpose, that origins are not swamped, is now tested on capped links: no more are current than those carry, and at least half as many. The return is tested for every subscriber, and for its pace and delay |

`CandidatesTest.relaysWithDifferentCatalogsCannotFormALoop` is unchanged, but does not cover the one new exception to the order of relays, `Candidates.withLastResort`.
`NoOriginTest` checks that such links end once the origins are back. `rig sim` draws one more kind of fault, so every seed now plays another story.
