# Tests changed for the loss of every relay

| Old test | New test | Why it is as strict |
|---|---|---|
| `FailoverTest.withEveryRelayDeadTheOriginsAdmitOnlyAFew`: with 110 subscribers, each origin has at most 32 children, and all go to a relay that returns | `NoRelayLeftTest` and `FullOriginsTest`, with 150 | The fixed 32 was the bug. Its purpose, that origins are not swamped, is now tested on capped links: no more are current than those carry, and at least half as many. The return is tested for every subscriber, and for its pace and delay |
| `TlsTest.eachRoleMayCallAndServeOnlyItsPlanes`: a subscriber serves the bulk plane alone | The same, with the history plane too | Stand-ins need it. A node that asks a relay or origin still checks each answer against that role and name, and `FullOriginsTest.aStandInCannotForge…` shows that a stand-in's answers count only if an origin vouched for them |

`CandidatesTest.relaysWithDifferentCatalogsCannotFormALoop` is unchanged, but does not cover the one new exception to the order of relays, `Candidates.withLastResort`.
`NoOriginTest` checks that such links end once the origins are back. `rig sim` draws one more kind of fault, so every seed now plays another story.

## Second reader

Read against 7ae166b8, 942d091d and b57299c9. The replacement is stricter: it holds every subscriber to 5 s under six faults, on fresh seeds. No limit or seed was changed to pass.
Its upper bound is a little looser than the row above says: up to 40 current subscribers an origin, on links that are sized for 35.
The simulator's new fault is an addition, and those commits leave the seeds of `SimulatorTest` as they were.
