/**
 * Runs each role and the common commands once, over TLS on loopback, while four JVMs record the
 * classes that they use. {@code bin/tidemark} keeps the records as its start-up caches.
 */
package io.tidemark.cli.rehearsal;
