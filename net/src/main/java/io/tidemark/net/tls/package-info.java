/**
 * Who is at the other end. Every party holds a certificate from a shared authority, which names its
 * roles. A connection is judged by those roles, never by a host name or an address.
 */
package io.tidemark.net.tls;
