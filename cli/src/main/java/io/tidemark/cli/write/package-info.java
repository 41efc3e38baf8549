/** The {@code write} command: changes from JSON Lines, through the Java writer. */
package io.tidemark.cli.write;
