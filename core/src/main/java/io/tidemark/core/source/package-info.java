/**
 * How far each source and named writer has come, and what a later publish or takeover must know of
 * its past.
 */
package io.tidemark.core.source;
