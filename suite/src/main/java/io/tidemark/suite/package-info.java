/**
 * What {@code bin/test} runs. Maven starts a module's tests only after those of the modules that it
 * uses, which leaves most cores idle. Here all test classes share one queue, longest first.
 */
package io.tidemark.suite;
