# Deadlines in rows

Tags needed a deadline that costs no more memory than that time as a value, costs other tables nothing, and reaches every place that carries a row.

## Where it lives

| Option | Verdict |
|---|---|
| A second list in each row and change, by name | Every merge, delta, page and digest would need to keep two lists in step |
| A prefix in the value | Values are any bytes, so some stored value would read as a deadline |
| **Between the name and the value's length, behind 0x80 0x00** | Chosen. That pair is a padded length, which every release refuses, so no stored row changes meaning and an old node cannot take the tag without its deadline. Code that copies tags carries it unchanged |

The mark and four bytes are 6, and an empty value 1, against 11 for the time as text. Four bytes end in 2106, which also makes a time in milliseconds easy to refuse.

## Packed

A column's format had seven unused scales. Three now mean "a deadline above 0, 4 or 22 bits of value". A segment is then the same bits as its time as a value, and a capped
counter is patched, hashed and matched by the code that already handled numbers. We weighed a separate section of deadlines, a bit for each tag and then its code. That is
the general answer, but a valueless tag would pay for an empty text as well, and the splicer, the patcher and the matcher would each need a second cursor.
The price of our choice: a negative number, one over 262,143 or any text takes four whole bytes for its deadline. A row that has times both as values and as deadlines needs two columns where it had one.

## What a change drops

"A row whose last tag has expired is absent" and "a row whose last tag is removed still exists" are not rules about single tags, and the replay of a delta relies on such rules.

| Option | Verdict |
|---|---|
| A change touches only the tags that it names | Wrong. Remove the last live tag beside an expired one: the row reads as absent, but as empty had a sweep come first |
| Every change drops all expired tags | Right, but each increment of a large row would read all its pages |
| **Only changes that can leave no live tag do** | Chosen: removals, and changes that bring a deadline which has passed |

Our first rule missed a third kind, which the model test found at once: `set_tags` with no tags creates an empty row, and so must clear an expired one.

A deadline that has passed is never stored. Otherwise a late Kafka record could put a tag below a shard's horizon, where a build that is swept to that horizon would lack it.

## A gap that remained

A subscriber replays the log on only the tags of a delta's edit, and merges them with the served row afterwards. If the merged row has no tags, the partial row says whether it
exists. So an edit always includes the row's longest-lived tag, which makes that exact unless the replayed log removes or shortens this very tag, and the row then loses all others and is swept, before the stage is level.
That was [closed later](expiry-in-the-log.md#the-gap-in-deltas).
