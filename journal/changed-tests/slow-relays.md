# Slow relays and codebooks

`CodebookTest` calls `next(book, 20)` where it called `next(book)`, as the method now takes the lane's interval. Its limits are the same.

`SlowRelayTest.atTwiceTheCost...` failed in one seed of six, at 259 ms against 250. We first took the test for wrong, and drafted a looser limit. A review refused that, as the cause was
in the product: children that came together went on polling and pinging together, which stopped a relay for 270 ms every 4 s. Each now has a period of its own, and the test is unchanged.
