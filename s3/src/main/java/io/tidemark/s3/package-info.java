/** Object storage as paths, so that what reads local files and folders reads a bucket too. */
package io.tidemark.s3;
