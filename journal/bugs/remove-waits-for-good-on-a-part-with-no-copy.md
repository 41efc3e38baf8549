# A removal waits without end for a part that is lost

**Found by** an independent test of table servers, with `remove-waits-for-good-on-a-part-with-no-copy`.

**How it showed.** With all three servers of a part dead, `table-servers remove` was still waiting after 150 s, and named none. The manual says that it fails.

**Fix.** Open, and not attempted.
