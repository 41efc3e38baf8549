/**
 * The origin process: its options, and the wiring of its parts, which live in the packages below.
 */
package io.tidemark.server.origin;
