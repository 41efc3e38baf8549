# Takeovers

| Old test | New test | Why it is as strict |
|---|---|---|
| `AttachTest.aSuccessorKeepsATableOfAnotherHistory…` wanted the reader to be `behind` at once, because a new agent made its staleness unknown | The staleness must be at least the time since the last agent stopped, and the reader must become `behind` | A successor now keeps the last agent's bound. The test holds that bound to the truth, which the old one could not |

A second reading found it as strict about the promise. The reader may take longer to say `behind`, but its staleness is compared with the truth at once.
