# Any local user could read an agent's tables

- **Found by** an independent test of leads from reading the code.
- **How it showed:** User 65534 attached under umask 022.
- **Cause:** The rights were left to the umask.
- **Fix:** Files have at most mode 640, also when taken over, and the socket for scans is closed to others.
- **Test:** `SharedTableTest.otherUsersHaveNoRightsToANewFileOrOneThatIsTakenOver`. The reader in `AgentInContainerNightsTest` is now in the agent's group.
- **Cost:** Readers must be in the files' group.
