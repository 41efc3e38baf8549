# The rolling upgrade waited for a catalog that nobody had to send

`RollingUpgradeNightsTest` once timed out waiting for a later origin's catalog to cross an old relay. The relays can hold the newest catalog as an old origin
encoded it, and restarting a follower makes no new one. The test now publishes once more after the last origin's upgrade. Its assertions and limits are the same.
