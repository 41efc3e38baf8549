# Some reads failed as soon as the notice began

**Found by** an independent test of hosts.

**How it showed.** A Redis transaction with `INFO` got `-LOADING`, and `awaitPosition` timed out, while plain reads worked.

**Cause.** Both asked whether the host was ready, which is the load balancer's question.

**Fix.** `INFO` tries to open a view, and `awaitPosition` asks whether reads are answered.

**Test.** `DrainedBidderTest`, and the two scripts that end in `during-drain-notice.py`.
