/** The commands that run one node in the foreground, and the one that makes their credentials. */
package io.tidemark.cli.node;
