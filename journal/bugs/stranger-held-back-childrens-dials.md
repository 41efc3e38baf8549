# A stranger's hellos could keep children out

**Found by** reading the code.

**How it showed.** In `TurnstileTest`, a host sent 1,000 hellos a second that claimed to be a relay's, and children were not let in. It was not run on real processes.

**Cause.** A hello comes before TLS, and its priority was believed.

**Fix.** Once 256 of a host's callers in a row have been let in without proving who they are, its callers go behind all others. One good handshake clears that.

**Tried and dropped.** Nothing.

**Test.** `aStrangerThatClaimsToBeARelayKeepsNoChildOut` in `TurnstileTest`.

**Cost.** Nodes that share a stranger's address share its place. A flood from very many addresses, or one that fills the port's 20,000 connections, is still a matter for a firewall.
