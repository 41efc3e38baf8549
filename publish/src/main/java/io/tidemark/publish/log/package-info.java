/** The log as a build reads it, and where a stamp lies in it. Calls block. */
package io.tidemark.publish.log;
