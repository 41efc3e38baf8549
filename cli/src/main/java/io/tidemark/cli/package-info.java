/**
 * The {@code tidemark} command. Each command is a {@link io.tidemark.cli.Action}, listed in {@link
 * io.tidemark.cli.Main}. Results go to standard output; progress, errors and logs to standard
 * error. Exit codes are 0 for done, 1 for refused or failed, and 2 for wrong usage.
 */
package io.tidemark.cli;
