# A watch missed a large write

- **Found by** an independent test of subscribers.
- **How it showed:** a write that fitted only without the kept version never reached a watch, which still said `synced`.
- **Cause:** freeing the kept version tended the taps in mid-step, so a run began on the state before the step, with no share in it.
- **Fix:** taps are not tended during a step.
- **Test:** the finder's script. There is no JUnit test yet.
