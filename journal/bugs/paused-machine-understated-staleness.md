# A paused virtual machine understated its staleness

- **Found by** a review of the last round's promises.
- **How it showed:** By reading: until its wall clock was stepped or a parent answered.
- **Cause:** Both of the clocks that it read stood still.
- **Fix:** A subscriber reads the real-time clock twice a second, and counts a step forward as a pause. An agent passes that on to its readers.
- **Test:** `HardwareClockTest`, `MissedTimeTest`. Neither has a real hypervisor, and none was tried.
- **What cannot be mended:** A machine with no clock that outlasts the pause has the same memory and clocks after an hour's pause as after none. One read is fresh and the other an hour old. To refuse both is to refuse every read that does not first ask another machine.
