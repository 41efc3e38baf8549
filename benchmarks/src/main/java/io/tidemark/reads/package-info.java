/**
 * {@code bin/rig reads}: what readers get from the store and its peers, with writes flowing.
 *
 * <p>Each store runs in a JVM of its own on the same generated table. A run fails on a wrong
 * answer: reads of rows that no change touches are checked as they happen, and changed rows at the
 * end.
 */
package io.tidemark.reads;
