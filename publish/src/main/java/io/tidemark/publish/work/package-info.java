/** What long work runs on: jobs, shared threads, and the heap and disk that they may take. */
package io.tidemark.publish.work;
