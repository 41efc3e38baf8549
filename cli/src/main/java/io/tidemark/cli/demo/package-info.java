/** The demonstration: a real local cluster, driven as a user would and checked against a model. */
package io.tidemark.cli.demo;
