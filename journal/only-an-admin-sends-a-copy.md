# Only an admin sends a copy

A standby and a restore must not be stopped by a block, a freeze or a limit: the other cluster has judged those changes already. Each request said for itself that it was a copy, in five ways, and each way was open to `write` or `publish`.

| Option | Verdict |
|---|---|
| The ledger takes a copy only for a table that `follow` has seeded | It changes how entries apply, so it would wait for a feature. And a writer could still forge copies on a real standby |
| The routes ask for `admin` | Chosen. `follow` and `restore` need that role already, and an admin can lift the restrictions anyway. It holds as soon as the origins are upgraded |

## Names

The plan was to reserve every new name that starts with `tidemark.`. That would refuse a connector of the topic `tidemark.tags`, and stop a running one at its next partition. So only the four forms that the code gives a meaning are reserved.

A job's stamp may still name one that the table has, as `cut --stamp` lists them.

## The table

Only a few routes had been tried against every role. `roles.txt` now has every route of the four kinds of node, and each field that needs more than its route. `RolesTest` fails if a running node has a route that the file lacks, or a build's request such a field. It sends each row with no certificate, and with each role: unrestricted, limited to that table, and limited to another.
