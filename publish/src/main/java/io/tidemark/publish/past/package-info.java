/**
 * Reads a table as it was, explains a key, compares versions, and works out what undoes a writer.
 * All of it comes from the stored chains of the past and the log, and changes nothing. Nothing that
 * a key held before its last erasure is ever shown.
 */
package io.tidemark.publish.past;
