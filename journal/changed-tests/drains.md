# Tests that changed with drains

| Test | Change | Why it is as strict |
|---|---|---|
| `DrainStoriesTest.aHostThatLosesTheOriginsInItsNotice…` | Also runs with `--behind-after` of 120 s | The first case is unchanged |
| `AgentAtItsCapStoriesTest.itGivesUpItsRows…` | Also requires the notice | Stricter. At first its further wait doubled the time allowed, which a second reader saw. The whole is now held to the 90 s again |
| `DrainedBidderTest` | Also calls `awaitPosition` and `INFO` in the notice | Stricter |
