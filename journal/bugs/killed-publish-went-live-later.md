# A killed `publish` went live eight seconds later

- **Found by** an independent test of late requests.
- **How it showed:** Its last request stalled on the link, and the command was killed. `versions` listed nothing for eight seconds, and then the build went live.
- **Cause:** The ticket of a commit lasted 15 s.
- **Fix:** The first lasts 3 s. If the request is slower, the origin asks again, which only a live command answers. A second reader suggested this, against a claim that no fix was possible. A command that is killed within those seconds can still publish.
- **Test:** `StoppedCommandsTest.aWordThatStalledForSecondsCountsOnlyIfTheCommandGivesItAgain`. Only the finder's script was run without the fix.
