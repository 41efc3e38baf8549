# Harmful orders need a ticket, and shared names need asking for

## The problem

The commands already sent their orders under tickets, but plain HTTP callers did not have to. A proxy could deliver an abandoned
`POST /v1/rollback` after a later build, and undo that build. `StoppedCommandsTest` showed it with a cut that was released by position.

`credentials` made one `subscriber` certificate for all hosts by default. Any holder could take an absent host's name and halt a rollout.

## Options for orders

| Option | Why not |
|---|---|
| Refuse with 400, and let the caller open a ticket | Three calls, and the caller must know of two paths for tickets |
| Redirect with 307 | Some proxies and libraries follow redirects, even for a caller that has gone |
| Have each order name the state that it expects | Each route needs its own condition, and a retired source or a position can recur |
| **428 with a URL under a fresh ticket** | Chosen. Nobody follows the answer to an abandoned request. It costs one more call, and two Raft entries |

The list of such orders is in `TicketRoutes` alone. Taking a cut and releasing it by name are left out, so jobs and the `follow` of 0.4.1 go on.
A request that was sent to the offered URL and then abandoned can still act until that ticket lapses: 15 s, or 45 s for a rollback.

The first plan dropped a rollback's `id`, as the ticket names the version. The audit showed why that is wrong: it repeats each rollback from
the start, and would have been offered a second ticket and rolled back twice. The offered ticket's name now begins with a hash of the `id`,
so the version is found again, and nothing new is stored.

## Options for certificates

A shared certificate cannot prove a name, so no check at the origins can help. Forbidding it would shut out pods, whose names are not known
in advance. So a new subscriber's certificate is tied unless `--shared` is given. Renewals stay as they were, or they would stop running hosts.

## A retired feed of 0.4.1

A proof for a retired feed gets a number that the sender must repeat, so a late one declares nothing. A connector of 0.4.1 cannot repeat it, and went on writing with its lag in no read's staleness.
It does keep asking, five times a second, which no abandoned request does. So an origin takes a declaration that has come six times over 2 s. To err that way only makes reads report more staleness.

| Option | Why not |
|---|---|
| Take any declaration that lacks the new parameter | A late request from `curl` would declare the feed again |
| Take it once one of the feed's sources has written again | A connector that is stuck writes nothing, and a follower has no source that writes |
