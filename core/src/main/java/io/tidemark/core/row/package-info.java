/**
 * Rows: their canonical and packed forms, the chunks that carry them, and how a change applies to
 * one. Packers, editors and cursors keep buffers, and belong to one thread.
 */
package io.tidemark.core.row;
