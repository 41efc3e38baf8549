/** The {@code follow} command. */
package io.tidemark.cli.follow;
