# A second revert named a key that was right

**Found by** the project's own tests, and shown on real processes by an independent test of the past.

**How it showed.** One writer incremented an erased key and was reverted, which had to leave it. Another deleted it and was reverted. That revert called the absent row wrong.

**Cause.** The replay began at the second writer's first change, from a row that still had the first writer's.

**Fix.** It begins at the first change of any revert that stands, as far as the past reaches.

**Test.** `SecondRevertTest.anErasedKeyThatIsRightAgainIsNotNamed`.

**Cost.** For a day after one revert, the next replays its keys over more of the log.
