/** The {@code backup} and {@code restore} commands. */
package io.tidemark.cli.backup;
