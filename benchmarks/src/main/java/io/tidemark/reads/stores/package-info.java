/** The stores that are measured, behind one interface. Each holds a row as its encoded tags. */
package io.tidemark.reads.stores;
