/** Small rows with a slot and a short header each, which lost to buckets. */
@NullMarked
package io.tidemark.experiments.headers;

import org.jspecify.annotations.NullMarked;
