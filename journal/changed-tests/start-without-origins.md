# A start with no origin in reach

| Old | New | Why it is as strict |
|---|---|---|
| The audit's `starts_without_origins` gave a round's hosts 45 s to be ready | Each has 25 s | It is stricter. A host that waits out its 30 s now fails, as a new plant shows |

A second reading agrees. The faults and the 45 s for which the run waits are the same, and each host is now timed by itself.
