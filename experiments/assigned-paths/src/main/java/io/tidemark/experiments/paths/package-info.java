/**
 * The parent assigns each chunk a tree through its children, who pass it on unasked. Nobody
 * announces or requests a chunk; children only tell their parent what they have got.
 *
 * <p>This lost to peers that pull: journal/chunk-choice.md has the figures and the commands. It has
 * only what the comparison needs, so a parent keeps its chunks in memory and may not die.
 */
package io.tidemark.experiments.paths;
