/**
 * Says what a version does to the tags of another, and whether that looks like ruin. Each partition
 * gives a tally of bounded size, and tallies add up, in any process.
 */
package io.tidemark.publish.content;
