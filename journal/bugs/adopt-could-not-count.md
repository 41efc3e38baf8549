# `adopt` could not count the lost changes

**Seen:** Once, on an overloaded machine, `RestoreNightsTest` expected 5,094,540 changes to be given up, and `adopt` said that the number was unknown.

**Wrong guess:** That an origin which had just restarted had not heard the fleet yet. The command's output names all three subscribers.

**Cause:** The count needs an epoch that both the backup and a host's report list. A report lists the latest 16, and only one until the host has seen the new catalog.
The backup was 282 s old, and starved origins change their leader often. The origins' logs were not kept, so which of the two limits was met is not known.

**Left as it is.** The answer was honest. A report with all 256 epochs would be 5.6 KB, or 28 MB/s from 5,000 hosts, in the middle of a recovery.
