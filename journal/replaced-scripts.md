# Three scripts of the independent tests that were replaced or added to

An independent reader checked each change, and ran it. Each new script holds on 0.3.0.

| Script | Why | The new one |
|---|---|---|
| `restore-from-outdated-subscriber` | It was wrong: it waits for a sidecar to go live whose cap the right table does not fit under | Waits for the other two, for 2 minutes more, which is one wave's wait. It also requires `check` to fail for the third. It fails on 0.2.0, and showed [another bug](bugs/one-host-held-up-every-wave-of-an-adoption.md) |
| `adopt-serves-the-backups-state` | It was right, but sends `"after": 0` to a restored cluster, which [another fix](bugs/source-lost-offset-0-in-a-restore.md) must refuse. No rule lets both scripts hold, so that promise is given up in restored clusters | Sends -1 after the restore. With -1 throughout it fails on 0.2.0 |
| `follow-orders-rotated-files-by-time` | It holds, but only because the follower asks, so it no longer tests the order. It is kept | Answers the question, and requires exact counts. It fails on 0.2.0 |

`crowd-starves-cold-relays` compiles against `HttpDirectory`, an internal class whose constructor now also takes the relays' URLs. Its copy passes an empty list, and is otherwise the same.
