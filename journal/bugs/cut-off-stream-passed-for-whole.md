# A cut-off backup, export or log passed for whole

**Found by** two independent tests, one of the code's assumptions and one of other systems' bug reports.

**How it showed.** Behind a proxy that spoke HTTP/1.0 to the origin, the origin was stopped in the middle of the rows. `backup` exited 0 with 6,763 of 60,000 rows, and `restore --dry-run` called that whole. `export`, `log` and `follow` read in the same way.

**Cause.** Only the end of the connection ended the rows, and the proxy passed a broken answer on as a finished one.

**Fix.** With `count=true` the origin ends with a line that counts the others, and every command requires it. `follow` knows from the positions how many changes must come. A caller that speaks HTTP/1.0 and does not ask for the count is refused. Earlier releases state no end, so they are asked twice and must give as many lines.

**Test.** `CutOffStreamsTest`, through a proxy that ends a cut answer properly, also as release 0.2.0 would answer. Without the fix that fails. The case that first showed the bug now holds.

**Cost.** Both ends count line feeds. A table from an earlier release is read twice.
