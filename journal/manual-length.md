# The manual's length

The manual and the reference had grown to 72,000 words, against an aim of 55,000. The pages were dense, so little could go without losing a fact.

About 11,600 words of rare cases and mechanisms moved, almost unchanged, to `docs/internals/details/`, with a page for each page of the reference. The timings of commands moved to the internals too.
So a buyer reads less, but the project holds as many words. The known issues became symptom, trigger and remedy, and the changelog fell from 16,600 words to 4,200 by dropping the lists of old fixes.

Both aims are missed: 62,000 words in all, and 23,900 outside the reference where 20,000 was the aim. The largest page is `docs/benchmarks.md`, which still has the figures of 0.4.0, as does the README's table.
They should go to the journal once this release is measured. Nobody new to the project has yet tried the shorter reference.
