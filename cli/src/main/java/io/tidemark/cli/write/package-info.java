/** The {@code write} command. */
package io.tidemark.cli.write;
