# `--join` believed its first address for good

- **Found by** an independent test of the origins.
- **How it showed:** That address was another cluster's, and the origin never rejoined.
- **Cause:** It took the first answer, and asked no more.
- **Fix:** It takes the log that most addresses name, and asks until it has joined.
- **Test:** It was run on real processes only.
