# `write` saved into the cluster that answered first

**Found by** an independent test of the fixes to `write`.

**How it showed.** Two of three addresses were 200 ms away, and the third had passed to another cluster. All three writes went there, with exit 0.

**Cause.** A sender with no majority waited only 250 ms for silent addresses.

**Fix.** It waits 2 s, as other commands do. While the silent addresses are a majority it waits until they answer or fail, for 10 s at most. The `Writer`, the connector and `follow` share the code.

**Tried and dropped.** Only weighed: always requiring a majority, which stops a sender that can reach only one origin.

**Test.** `AllegianceTest`.

**Cost.** The first write waits 2 s if one of two addresses is silent, and up to 10 s if most are. One silent address of three costs nothing, nor does one that refuses connections.
