# Under a long `--behind-after`, a host that was cut off went on to drain

**Found by** an independent test of hosts.

**How it showed.** With `--behind-after 2m`, a host whose origin stopped in its notice dropped its rows.

**Cause.** A permit stood for as long as a tick counted as recent, which that setting decides.

**Fix.** A permit holds for 5 s after the origins were last heard.

**Test.** `DrainStoriesTest.aHostThatLosesTheOriginsInItsNotice…`, and `cut-off-host-drains-under-a-long-behind-after.py`.
