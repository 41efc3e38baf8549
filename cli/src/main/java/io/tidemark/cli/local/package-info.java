/**
 * A cluster of real processes on this machine. Its folder holds {@code cluster.json}, each node's
 * data folder, and their logs. Nothing supervises the nodes: the file is the only record of them.
 */
package io.tidemark.cli.local;
