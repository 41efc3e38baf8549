/**
 * Times every command, HTTP endpoint and Redis command from outside, as a user meets them: through
 * {@code bin/tidemark}, curl and a socket. One thread does it all, and an answer that is not the
 * expected one ends the run.
 */
package io.tidemark.rig.timing;
