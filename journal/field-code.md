# The field code

Once a host gets [only its own changes](log-by-group.md), most of its stream is the changes themselves, at about 42 bytes each under zstd with a learnt dictionary.
A *field code* halved that on the rig's workload. It learns the frequent keys and tag names, each key position's alphabet, and the forms and ranges of numbers, and codes each change alone.
But it had been tuned on that workload and three invented ones. The rule was to keep it only if it saved a fifth on data that it was not designed on. **It does not, so the product keeps zstd.**

`experiments/field-code/Compare.java` makes changes from real data that a Debian machine has at hand. Each code learns from the first two thirds and is tried on the rest.
Frames have 40 changes, which is what a host of a tenth gets in 20 ms at 20,000 changes a second. The field code has its largest tables, and their size is not counted. Every change was decoded and compared.

| Data | Changes | Raw, bytes a change | zstd with its dictionary | Field code | |
|---|---|---|---|---|---|
| The rig's workload | 300,000 | 91.4 | 41.8 | 19.5 | 53% fewer |
| A `put` of six short fields for each package of Debian 12 | 63,640 | 120.3 | 33.7 | 40.5 | 20% more |
| Each package's dependencies as tags | 63,640 | 124.6 | 50.3 | 53.4 | 6% more |
| A size and a section under 32 hexadecimal digits of each package's hash | 63,640 | 60.7 | 27.0 | 22.2 | 18% fewer |
| An increment for the lines added to each file, in this repository's history | 20,610 | 61.2 | 13.1 | 29.5 | 125% more |

It wins only where keys have one length and a small alphabet, and values are numbers of a few fixed forms. Elsewhere it spells text out at six or eight bits a letter, and cannot use what repeats within a frame or what keys share.
The hashes are the most like a table of ids, and came close. None of these is an advertiser's data, which we do not have. A link could try both codes and send the shorter, but that is a second codec on every host, for a gain that only our own workload shows.
