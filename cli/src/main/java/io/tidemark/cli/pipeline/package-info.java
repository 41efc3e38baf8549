/** The commands that a nightly pipeline runs: cut, export, log and publish. */
package io.tidemark.cli.pipeline;
