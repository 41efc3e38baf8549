/** The commands for feeds: {@code ingest}, {@code sources} and {@code set-aside}. */
package io.tidemark.cli.ingest;
