/** What all tools share that move data in or out of a cluster over the origins' HTTP interface. */
package io.tidemark.transfer;
