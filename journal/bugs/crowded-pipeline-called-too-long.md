# A Redis pipeline was refused as too long when memory was only short

**Found by:** An independent test of the embedded subscriber, once, with three pipelines of 15 MiB.

**How it showed:** A pipeline under the limit got `ERR the pipeline is too long`, so a client would not try it again.

**Cause:** The port stops reading at the limit and also when its budget is used up, and had one refusal for both.

**Fix:** It answers `-TRYAGAIN` if the pipeline is under the limit and would fit with no other caller.

**Test:** `ConnectionTest`.

**Cost:** None.
