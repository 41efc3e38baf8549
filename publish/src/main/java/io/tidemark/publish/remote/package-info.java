/** Has a placed table's servers do their shares of a build: both ends, and their messages. */
package io.tidemark.publish.remote;
