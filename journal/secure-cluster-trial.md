# A secure cluster, from the docs alone

Rotation and replacement had passed on one machine, driven by tests that knew the code. This trial used only the
release archive (3e9abea) and `docs/`, on separate virtual machines of one to four cores: three origins, two
relays and three sidecars, with mutual TLS and a table of 100,000 rows.

A Java `Writer` and three named HTTP writers in Python sent 2,200 increments a second for twelve minutes, and
recorded each acknowledgement. A write added 1 to a key of its own and to nine hot keys. A reader asked each
sidecar for its position every 20 ms. It was one run.

| Step | Longest write, `Writer` | Longest write, HTTP | Longest from acknowledged to visible | Most staleness reported |
|---|---|---|---|---|
| The first 15 s | 525 ms | 111 ms | 447 ms | 495 ms |
| Quiet | 43 | 54 | 63 | 161 |
| Certificates renewed, and the old ones expire | 293 | 144 | 101 | 155 |
| The authority replaced, in its three steps | 146 | 101 | 118 | 158 |
| The leader's machine destroyed | 1,098 | 2,099 | 84 | 1,014 |
| It is replaced at the same address; ready in 18 s | 102 | 91 | 73 | 184 |
| The next leader's machine destroyed | 1,090 | 2,109 | 219 | 1,037 |
| It is replaced at a new address, with 8 cores; ready in 11 s | 246 | 126 | 74 | 173 |
| The third leader restarted with SIGTERM | 218 | 140 | 54 | 168 |

The HTTP writers waited 2 s before trying another origin. The 155,008 acknowledged writes covered positions 1 to
1,550,080 with no gap or overlap, and none failed. Each sidecar's dump had every write's own key at exactly 1,
the hot counters exact, and the same other rows as were published. No sidecar loaded a second snapshot.

## What it found

- **Every link ended at once when the old certificates expired**, minutes after they had been renewed. A
  role shares a certificate, so each subscriber lost both relays within 3 ms and turned to the origins.
  With three that cost nothing; with thousands it is the cascade, set for a date a year ahead. Each link is now
  reopened at a random time in the last tenth of the certificate's remaining life. In a repeat on one machine with
  four-minute certificates, six subscribers' links went over 20 s and none turned to the origin. The last step of
  replacing an authority still closes links at once, as it must, so the manual says to pace it.
- A dead first origin cost every command 3 s, and untrusted credentials took 10 s to fail: [both fixed](command-speed.md).
- The manual left out `--host` where curl needs it, the sidecar's `--http`, the replacement's credentials, and that the new
  authority's command must repeat the old one's arguments.
- Not fixed: the origin that got SIGTERM handed over at once but took 6 s to exit, and a sidecar logs each reload twice.
