# With no origin, an empty host that vetoed its wave's version served nothing

- **Found by** a fault run, once.
- **How it showed:** It took the live version only once the origins were back.
- **Cause:** With no note and no recent tick, only the wave's version or a later one was admitted.
- **Fix:** The live version is admitted in place of one that the host has vetoed.
- **Test:** `StartWithoutOriginsTest.anEmptyHostThatVetoesItsWavesVersionTakesTheLiveOne`.
- **Failed attempt:** In that run another host waited 30 s on a staged delta. `aHostThatMissedAVersionServesItWhateverTheOtherRelayHasBeenThrough` has a second relay frozen, cut off or restarted, and passed 120 seeds. [A later search](host-stayed-on-the-version-before.md) reproduced it.
