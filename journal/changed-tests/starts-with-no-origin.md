# The audit now lets a host start on all that the relays have

`python3 -m audit no-origins --placed --seed 875` failed `honest_readiness`. With every origin cut off, three hosts restarted, and became ready 7 to 8 s out of date. They said so.
The origins had acknowledged a few changes in the moment of the cut, which reached no relay. All three hosts stood at the relays' head.

[The guarantee](../../docs/guarantees.md) lets a host start if it finds "only relays that know when they were cut off and have nothing more", and `starts_without_origins` demands that it does.
`honest_readiness` had only the other exception, of 30 s. So it passed only if no change was caught in that moment, or the host was ready within 5 s of the loss.

For a host that becomes ready while every origin is lost, the 5 s now count up to that loss. All other starts are judged as before. A planted start on an older state proves it.
