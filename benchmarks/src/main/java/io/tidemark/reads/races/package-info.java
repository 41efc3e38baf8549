/** jcstress tests of views against the writer: changes, the switch, expiry and reuse of memory. */
package io.tidemark.reads.races;
