# Tests that changed with numbered fields

| Test | Was | Is | Why it is as strict |
|---|---|---|---|
| `anUnknownFormatIsRefusedByName` in `WireTest` and `MessagesTest` | A plane's own format byte is refused | An unknown message is passed over | Planes have no such byte now. `TransportTest` still requires that the hello refuses by name, and adds a hello of 0.3.0 |
| `TransportTest.anUnknownFormatAndAForeignProtocol…` | An answer of 25 bytes, format 3 | Format 4 | Its length may now grow |
| `EncodingsTest.aRolloutsStagingPercent…` | Old nodes read the share that hides a percentage | A catalog stored so is read whole | Nothing writes that layout |
| `BookmarksTest.aClaimOfTheFormerRelease…` | It is encoded again into its old bytes | It is decoded into the right value | Old entries are only read. The rule is checked as before |
| `AdmissionTest`, `SourcesTest.aSourceOfTheFormerRelease…` | Entries of an old level went through the old encoder | Their proposals go through the new one, or come from stored bytes, and are applied at the old level | The same assertions. `ReleasedJournalTest` reads real old bytes |
| `PeersTest.damagedFrames…` | Damage is refused, or decodes whole | It may also become an unknown kind | That is the new rule |
| `RegionsTest.anUnluckyLaneDoesNotHoldUpAnOrigin`, an expected failure | Seed 1161 | Seed 600 | Losses are drawn by the byte, so every seed draws another run, and the old one kept the limit by luck. The bug is not mended. The limits are the same, and 600 misses by more: 4.23 s against 4.03 |
| `RetentionTest.damagedCommands…` | No damaged command throws | One that has become an unknown kind or feature stops the origin, with its state unchanged | Refusing it would be passing it over, while a later origin applies it. All other damage is still refused |
| `RegionsTest.anUnluckyLaneDoesNotHoldUpSubscribers` | Expected to fail on seed 3003 | Must pass, with the same seed and limit | Stricter, but no longer a witness of the bug, which is not mended. None of over 1,400 other seeds missed the limit. The origin's test still shows it |

## Second reading

Checked against the differences from 0.3.0. No limit, timing or workload changed. One seed did.

- **`RegionsTest` is weaker.** Seed 1161 became 600, so that the test would go on failing, not so that it would pass. The subscribers' half of the bug has no witness now.
- `PeersTest` and `RetentionTest` each allow one more outcome, which the new format requires. Both keep their seeds and rounds.
- The others are as strict.
