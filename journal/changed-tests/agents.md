# Tests that changed with the agent's long run

| Old test | New test | Why it is as strict |
|---|---|---|
| `AgentNightsTest` published and rolled back in one wave, and gave a version and its kills five minutes | It uses waves. A version has a minute to go live, and its kills three more | Stricter |
| It asked that agents be current only at the end | Also each time that one is found ready. A second story is the test's first form again: eight kills in turn, after six of which the agent must be current and the version live | Stricter. The order and timing of the kills are otherwise the same, so agents still miss many versions |
| It had three hours | Three minutes for each ten kills of one agent | Stricter: 3 minutes by default, and 102 for 2,000 kills of six agents |
| It let a file grow by 10 MiB or a fifth, whichever was more | The same in a run of under ten versions, and otherwise by a fifth | Stricter in long runs: 7 MB. Short runs, and so CI, had the fifth too for a while. None that we ran failed, but one ended at 33.6 MB against 29.4, a single step of growth short of failing, so they have the old limit again |
| `CheckpointByCostTest` wanted a checkpoint once the replay would take 1 to 1.01 loads | 0.5 to 0.505 | The [rule changed](../parallel-apply.md#a-reboot-profiled), and the tolerance is the same |
