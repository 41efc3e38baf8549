/**
 * The {@code bin/rig} command: tools that test and measure Tidemark from outside. Nothing in the
 * product depends on it.
 */
package io.tidemark.rig;
