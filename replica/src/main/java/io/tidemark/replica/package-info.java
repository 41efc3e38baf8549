/**
 * Keeps one table equal to the origins', for subscribers and origins alike.
 *
 * <p>First load, refresh, reload and repair are one mechanism: stage some rows as of a position,
 * replay their changes, check the digest, and switch. Invariants:
 *
 * <ul>
 *   <li>A batch is applied only straight after the one whose chain it continues.
 *   <li>Within one log, the served version and position never go back.
 *   <li>A tick counts only if it lies on the history that was applied here.
 * </ul>
 *
 * <p>Everything runs on the stream's loop, which is the table's one writer, in short slices.
 */
package io.tidemark.replica;
