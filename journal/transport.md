# The transport, the HTTP server and how a JVM starts

Three targets meet in this layer: one relay core for 1,000 children, 1,000 subscriber JVMs on one
machine, and uploads at 200 MB/s. All figures are from a shared 32-core virtual machine that was
heavily loaded (load average 50 to 160), so CPU times deserve more trust than wall times.

## What it carries

`taskset -c 26-28 bin/rig wire [--tls DIR]`, both ends in one process on loopback. Ranges cover all
four runs, the cold first one included.

| | Plain | TLS 1.3, BoringSSL | Plain, C1 only (2 runs) |
|---|---|---|---|
| Sender's CPU a child, 2 KB frame to 1,000 links | 10.9 to 12.1 us | 14.5 to 15.6 us | 11.1 to 12.4 us |
| 1 MB frames, for each core of the sender | 1,970 to 2,450 MB/s | 1,540 to 1,590 MB/s | 2,490 to 2,540 MB/s |
| One HTTP upload | 596 to 834 MB/s | 540 to 691 MB/s | 672 to 708 MB/s |
| 200-byte requests from 32 callers | 23,800 to 36,400/s | 18,700 to 35,900/s | 17,500 to 23,200/s |

The upload was then one chunked request. `publish` now sends slices, so the client has lost that form, and the command
uploads in requests of 1 MB.

So one core sends 1,000 children about 90 frames a second, or 65 with TLS. That is the ceiling for the
stream's frame rate. Taking away the optimising compiler changes nothing for frames, which says that
the time is in the kernel, and that there is little left to win in Java.

## Frames

The first idea was to encode a shared frame into one direct buffer and give every link a view of it. We
did not build it. It saves one 2 KB copy and checksum beside an 11 us system call, TLS must copy for
each child anyway, and a slow child would pin direct memory for its whole queue. Instead a link
queues the sender's arrays, and copies out one slice of 64 KB at a time. A frozen peer pins one slice,
and small frames from one task share a system call.

The receiver fills the final array straight from the socket's buffer. It believes a length only 2 MB
ahead of the bytes that have come, so a flipped bit cannot make it allocate 256 MB.

`TCP_NOTSENT_LOWAT` is 64 KB for chunks and history. A slow peer then shows in `queuedBytes`, where
the protocol can react, rather than in megabytes of kernel queue. We did not measure it against the default.

## One port, several loops

A connection must live on its plane's loop, so that protocol logic needs no locks. The hello could go
inside TLS, but then a connection would change threads with half-read records in its pipeline, and a
node without credentials would meet only a handshake error. So the hello is eight plain bytes, and
the caller waits for the answer. The connection moves while nothing is in flight, and a mismatch of
version or credentials is told in words. The price is one round trip on connecting, which failover
does not pay, as the standby is already open. The plane is mixed into each frame's checksum, so the
plain hello cannot be altered to feed one protocol's frames to another.

Netty 4.2 by default runs queued tasks for up to a second before it polls again. The store does long
jobs in slices that queue themselves, which would have held the stream back for that long. `NettyLoop`
keeps its own queue and gives way each millisecond; a test holds it to that.

## HTTP

We used Netty's codec on both sides, with a virtual thread for each connection. The JDK's server and
client were passed over without a measurement: they would have added a second TLS stack and their own
threads to each subscriber, and we wanted deadlines on progress, both ways, that a route can rely on.
Two rules came from thinking about failures:

- Closing a body does not end it. Otherwise a producer that throws inside try-with-resources would
  send a clean end, and half an export would look whole.
- A port answers 503 until its routes are all there. A writer takes any 404 for a definite refusal.

A frozen origin accepts connections, and looks like one that is working on a long request. At first a
patient call simply waited. Now, after each quiet second, a caller with another origin to go to asks
`/healthz` on a second connection, and moves on if that is silent for two more.

## Start-up and memory

One subscriber with a one-row table and `conf/jvm/crowded`, six seconds after its start, and the
`status` command. Three runs each.

| Start-up cache | Subscriber's private memory | CPU time of `status` |
|---|---|---|
| None | 58 MB | 1.76 to 1.83 s |
| Classes linked ahead, fixed address | 57 MB | 1.61 to 2.02 s |
| Not linked, random address (the JVM's default) | 77 MB | 1.46 to 1.55 s |
| **Not linked, fixed address** | **45 MB** | **1.41 to 1.50 s** |

We expected the JDK's default, linking ahead, to win. It loads all 8,100 recorded classes of every
role into each process, where `status` needs 3,500. And at a random address the JVM rewrites the
cache's pointers, so no page is shared and the cache costs memory. The fixed address gives up address
randomisation for class metadata. The gain is modest, and each build pays ten seconds for it. Picocli's
classes are not taken into the cache, and are the largest part of what is still loaded from jars.

Our first trial showed no gain at all. `-XX:MaxRAMPercentage=25` on a 128 GB machine had turned off
compressed pointers, and the JVM silently passed over a cache made with them. They are now forced.

On two cores the demo's nine JVMs took 80 s and 154 s of CPU, too near its two minutes. Without the
optimising compiler they took 54 s and 100 s of CPU (one run each), so the demo, and only the demo,
runs them that way.
