# A new host waited for a rewrite that nobody had

**Found by** an independent test of hosts.

**How it showed.** The origins went down just after a large rewrite was published. A new host stayed unready, though its relay had the live version.

**Cause.** A head start's patience began only once its download was complete.

**Fix.** A head start that gets no further for 15 s is given up.

**Test.** `ColdStartTest.itTakesTheLiveVersionIfNobodyHasTheRewrite`, and `new-host-waits-for-a-rewrite-that-nobody-has.py`.
