# An object store's answer that broke off in its headers passed for whole

**Found by** an independent test of object storage, with a store that cuts its answers.

**How it showed.** A cut inside the digits of `Content-Length` made `publish` take an object's start for all of it: 897 of 1,000 rows were missing, and it exited with 0.
A cut before the mark of an upload made `backup` take its own object for another's, and delete the backup. A cut in the status line or a date was not asked for again.

**Cause.** The JDK's HTTP client takes the end of the connection for the end of the headers. An earlier fix required only that the fields be there.

**Fix.** A `HEAD` counts once two answers agree. Each range must state the same total size. An answer that does not parse is asked for again.

**Test.** `CutHeadersTest` cuts both kinds of answer at every byte. It also showed that a cut range was refused, with a wrong reason.

**Cost.** One more `HEAD` for each object that is named directly.
