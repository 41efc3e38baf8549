/** The shared file: its label, the layout of its header, and the lock that gives it one writer. */
package io.tidemark.store.file;
