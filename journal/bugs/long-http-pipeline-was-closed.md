# A long HTTP pipeline was closed with no answer

**Found by** an independent test of the clients.

**How it showed.** 300 pipelined reads on one connection got no answer.

**Cause.** Netty's server codec closes a connection with over 128 unanswered requests.

**Fix.** That limit is lifted. A connection already stops reading while 512 KiB wait, and each request counts against the server's budget.

**Test.** `HttpServerTest.aLongPipelineIsAnsweredToItsEnd`.

**Cost.** None.
