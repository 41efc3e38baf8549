# An origin of an abandoned history stops healthy ones (open in part)

**Found by** an independent test of the fixes of stray disks and former origins. It saw no lost write.

| How it showed | Cause | State |
|---|---|---|
| A thawed origin told healthy ones that they were removed, and they stopped for good | An introduction was believed whatever its history | It now carries its sender's history, and one of another history removes nobody: `aRemovalInTheAbandonedHistoryStopsNobody`. Open for a member that knows of no commit past the fork, for a sender of 0.4.0, and for a start beside the stray one |
| Four of five kept waiting for a stray origin that was dead | Its answer is kept | Not attempted. If it expired, four wrong disks would start once the right origin fell silent. `fourOfFiveStartOnceTheStrayOneIsDead` is expected to fail |
| All moved by `--peers`, one with an empty disk, and none started. 0.4.0 starts | The empty one looks like an emptied former one | Not attempted. `AddressesTest.theyAreFoundThereIfOneHasLostItsDisk` is expected to fail |
| A stray disk with other members was not set aside | It counts a majority by its own members | Not attempted. `aDiskWithAbandonedMembersIsSetAside` is expected to fail. Left to try: count by the members in the others' answers |
