/**
 * HTTP/1.1 connections that a thread uses by blocking, for callers and servers alike. Netty parses
 * and encrypts; every wait has a deadline, and neither direction buffers without a bound.
 */
package io.tidemark.net.http;
