# One kind of credential, judged by role

The table is personal data, and it sits on thousands of bid servers, any of which may be broken
into. So the question was less how to encrypt than what a stolen subscriber's credentials can do. They
can read the table, which that machine held anyway. They must not write, publish or feed others.

## Choices

| Question | Chosen | Passed over, and why |
|---|---|---|
| Clients' credentials | Certificates, as for nodes | Tokens need a store, which must be replicated to 20,000 sidecars that also work when cut off. The price: a browser needs a PKCS #12 file |
| Where roles are written | A URI in the alternative names | An organisational unit such as `admin` may already be in a company's other certificates. A list of names on each node is configuration to keep in step |
| How a server is recognised | By role | Host names: pods and subscribers change addresses, and a name does not say whether its holder is an origin. With names alone, any subscriber could pose as one |
| Where roles are checked | In the transport for each plane, and as a required argument of each route | In each handler, where one would be forgotten. Protocols still check the finer claim of relay or subscriber |
| HTTP on loopback, with credentials | TLS all the same | Plain, which would let any local process act as an administrator. Redis on loopback is plain, as it only reads |
| Reloading | Read the files when needed, at most once a second | A watcher costs a thread in each subscriber, and must understand Kubernetes' swapped links |
| Revocation | Replace the authority | Lists must reach every node to mean anything, and that is the same work |

TLS raises a relay's cost for a frame from 11 to 15 us a child ([transport](transport.md)).

## What rotation taught

A handshake is checked once, and our connections last for months. Taking an authority out of `ca.crt`
would have changed nothing for whoever was already connected. So an open connection's certificate is
judged again after each reload, and at its expiry.

That had a fault of its own, which we found by reading the code while rehearsing a rotation. A writer
that held renewed files, but still had a connection from before, got 401. A 4xx is a definite
refusal, so it would have failed a write that only needed a new connection. Such a connection now
gets 503 and is closed. `TlsTest` keeps one open across the change.

A key and its certificate are two files, and cannot be replaced in one step. Each reading is proved
whole, by signing with the key and verifying with the certificate, before it is used.

Raft's connections belong to gRPC, which lets us see a call but not close its connection. So the receiver
judges the caller's certificate at every message, and each origin opens its own connections afresh whenever
its files change. The second half keeps a rotation from stopping Raft, as connections carry the new
certificate before the old authority goes. It also judges the servers that were dialled.

The first version failed both cases of `RaftCredentialsTest`: no leader for 30 s. The new connections resumed
their TLS sessions, and with them the old certificates. With the client's session cache off, both pass. A
caller that resumes on purpose gains nothing, as the session's certificate is what is judged.

## Names

With roles alone, a subscriber could report under a relay's name. The roster and the reports are kept by
name, so that replaced the relay's entry, or with `leaving` removed it from the tree.

| Option | Judgement |
|---|---|
| Require the common name to be the node's name | Refuses every certificate already issued, and a fleet that scales by itself needs an issuer at each start |
| Remember the first key seen for each name | Does nothing for a shared key, and needs replicated state that every renewal changes |
| Keep the roster by role and name | Sound, but changes a stored format, and every command that takes a name |
| A name belongs to the highest role that claims it | Chosen. No new credentials or formats. Reports are dropped as they arrive, so old Raft entries replay as they did |
| An optional URI that ties a certificate to names | Chosen too, for fleets that can issue one for each node. It is the only way to tell two subscribers apart |

The price of the rank rule is that a subscriber which takes the name of a dead relay is not counted until
that relay is forgotten. It is still served.

## The rehearsal

On one machine, with 3 origins, 2 relays, 2 subscribers and one writer of increments: renew all
certificates; move to a new RSA intermediate authority made with `openssl`, by the three steps in the
manual; then kill an origin and start it on an empty folder. Of 117,560 increments sent, both
subscribers and the replaced origin counted exactly 117,560. The worst staleness in 40 reads across
the last step of the rotation was 175 ms. That is one run, on four cores of a shared machine.

When the old authority goes, all links from before the change close within the same five seconds,
primary and standby alike, because renewing does not reopen links. This fleet-wide reconnect was
harmless at this size; we have not tried it with 1,000 subscribers.

## Web pages

Demanding `application/json` is the usual defence, but `curl -d` sends a form's type and must work.
Browsers mark their requests with `Origin` and `Sec-Fetch-Site`, which a page cannot remove, so the
type is demanded only of those. A page that points its own name at 127.0.0.1 passes as the same
origin, and is stopped by its `Host`.
