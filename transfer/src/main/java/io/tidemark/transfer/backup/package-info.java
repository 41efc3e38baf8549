/**
 * Backups, and seeding an empty cluster with a state of a former log.
 *
 * <p>A table is only ever taken or put back together with its cursors at exactly its position.
 */
package io.tidemark.transfer.backup;
