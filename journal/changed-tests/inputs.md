# Tests that changed with the rules on files and feeds

| Test | Was | Is, and why |
|---|---|---|
| `UnreliableOrigins`, `GivenUpWritesTest.oneCannotLandAfterALaterWrite` | The stand-in answered any reuse of a number with the first receipt | It refuses other changes under a used number, as real origins do. The test wants that refusal, and the same log |
