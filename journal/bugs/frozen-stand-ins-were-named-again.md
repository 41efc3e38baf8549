# Origins kept naming frozen stand-ins

- **Found by** `FullOriginsTest.standInsThatDieOrFreezeAreReplaced`, which failed now and then.
- **How it showed:** With `-Dseed=5461575545930`, also on 0.4.0, a host lagged by 8.4 s.
- **Cause:** An origin drew stand-ins at random, frozen ones too. Three in a row cost 0.75, 1.5 and 3 s.
- **Fix:** Of its four draws it names the one that it heard from last. That makes the miss rare, and does not rule it out. Of 96 fresh seeds, 17 took over 5 s before; of 96 after, the worst took 3.0 s.
- **Test:** The same test, unchanged.
