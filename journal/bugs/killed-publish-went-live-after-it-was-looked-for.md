# A killed `publish` went live after `versions` had shown nothing

- **Found by** an independent test of builds.
- **How it showed:** A slow link held the command's last request, and the command was killed. `versions` listed nothing new. A second later the build went live.
- **Cause:** The request acts for as long as its ticket is open, and nothing showed that ticket.
- **Fix:** Such a ticket is marked by its name, so nothing new is stored. A list of versions waits until each has ended, and ends a lapsed one through the log, as only the leader's clock dates a commit. So a build that is not in the list never commits. After 3.5 s the answer says `committing`, and `versions` asks again.
- **Weighed:** To end the ticket at once. A monitor that polls would then keep every build from committing.
- **Test:** `StoppedCommandsTest.aWordThatIsOnItsWay…` and `aListThatCannotWait…`, and the script `killed-publish-goes-live-afterwards`.
- **Cost:** `GET /v1/versions` waits for a commit, unless it has `last`.
- **Not done:** The build can still commit in the seconds after the kill, for which [no fix is possible](../no-fix-is-possible.md). A `publish` of 0.5.0 marks no ticket.
- **Second reading:** The argument holds. The origin has received the same bytes whether the command lives or was killed behind its request, and to refuse both is never to commit. It covers only the time that a ticket is open. The script now holds because `versions` outwaits the ticket, so it no longer shows the part that is open.
