/**
 * Tells a program of each row that changes on its host, before and after.
 *
 * <p>The table's writer only copies packed rows into a {@link io.tidemark.store.Tap}. All other
 * work is done by the thread that asks for events: spelling rows out, comparing two versions, and
 * noticing deadlines.
 */
package io.tidemark.client.watch;
