# `write --follow` took the oldest file left for its own (partly open)

**Found by** an independent test of the first fix, as in `follower-still-skipped-a-removed-file.md`. The last case came from 1,000 seeds of the random test.

**How it showed.** While nothing followed, the current file was rotated until it was removed, and its lines were skipped. That needed one compressed or copied file left, or saved lines that were all alike. With seed 828, two later files passed for a finished one and the current one, and 7 lines were lost.

**Cause.** Any file fits a mark with no lines, or with lines that all files start with. The question was asked only in some of those cases.

**Fix.** One rule. Something must show that the oldest file left is the current one: its identity, its time, saved lines that differ, a look at the folder a moment ago, or a finished file that is surely known. Otherwise it asks, and `--follow --resume` is the answer that none is missing.

**Tried and dropped.** More evidence in the bookmark was weighed, and none exists. After one rotation with gzip or `copytruncate`, and after two that keep one file, all files are new since the last look. They can have the same names, sizes, times and bytes. The same holds for seed 123, with two files left. A short time since the last look proves nothing where files rotate by size. A hard link would keep the file, but means writing in the producer's folder, and does nothing for `copytruncate`.

**Still open.** Only empty copies are left, or none. Asking then would stop every idle follower at its restart.

**Test.** The three cases in `TailTest` that were expected to fail, and `.laterFilesThatStartAlike…`. `.aMissedRotationIsNoQuestion…` and `.norIf…` are the other side. Three tests required no question of just such folders; they now require the question, and each line once after the answer. The random test gives that answer only if the rotation copies or compresses and no two differing lines are saved, and passes 250 seeds. At first it gave it whenever no file was finished, which a review found too lax. Of 1,000, seed 633 failed as before: it asks, the test rotates on, and the question changes its words.

**Cost.** A follower asks once if it misses a rotation that copies or compresses, has no finished file left, and has saved no two lines of the file that differ. That takes its very first file, or a rotation that keeps very few. This weakens the promise that it reads on after a rotation "even while it was down" (W29): in that case it stops, loses nothing, and reads on only after the answer.
