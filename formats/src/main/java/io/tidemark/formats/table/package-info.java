/**
 * Tables as pipelines write them: JSON Lines, CSV and Parquet, in files or folders of parts.
 *
 * <p>One thread at a time cuts a file into pieces, and any thread parses a piece, so one large file
 * is read as fast as many small ones. Whatever cannot be read exactly fails the whole table.
 */
package io.tidemark.formats.table;
