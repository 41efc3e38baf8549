/**
 * The live stream between a parent and a child, and the choice of parents.
 *
 * <p>A child says hello and is then a standby's child: it gets frames with the parent's head, and
 * batches only when it asks for some that are late. After it asks to follow, the frames carry the
 * batches too. A frame is encoded once for all children at the same position. Ticks travel on the
 * sender's clock and are converted by the receiver, which can only make them older.
 */
package io.tidemark.stream.tree;
