/**
 * The stream's two losing designs, and a trial that runs them beside the product's on real sockets.
 * The origin is a stand-in without Raft, and children keep no table, so the figures are the
 * stream's.
 */
package io.tidemark.experiments.stream;
