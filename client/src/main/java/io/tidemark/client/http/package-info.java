/**
 * Calls to a cluster's HTTP interface, for the writer, the subscriber and the commands. Not part of
 * the library's public API.
 */
package io.tidemark.client.http;
