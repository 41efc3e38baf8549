# `diff` miscounted, and left out the most changed tags

- **Found by** an independent test of the past.
- **How it showed:** With 3,000 tags named by plain words, 39 of 100 counts were wrong.
- **Cause:** It used a build's tally, which drops half of its families whenever it passes 512.
- **Fix:** `ExactTally` drops nothing.
- **Test:** `PastReadersTest.aDiffCountsThousands…`, and the script `diff-miscounts-and-omits-the-most-changed-tags`.
- **Cost:** Past about 30,000 names for each GiB of heap it gets `too_many_tags`, where it used to estimate.
