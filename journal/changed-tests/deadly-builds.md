# `DeadlyBuildTest`, once an origin can show how it ended

| Test | Change | Why it is as strict |
|---|---|---|
| `norOneThatLeavesOneDown` | It was expected to fail, and must now pass. It also checks the message | Its mock origin is the same, and promises nothing |
| `norDoesOneThatLeavesTwoOriginsDown` | Its mocks now promise a last silence and die without one, as killed origins do | With the old mocks the command stops at the first, so the rule for the second would go untested |
| `norOneWhoseOriginRanOutOfHeap` | New | |

The mocks' answer now ends with the connection, and not by its length, so that one can hang first.

A second reader finds these as strict.
