/** Fits a build to what its job never saw: later builds, expiry and counters. */
package io.tidemark.publish.merge;
