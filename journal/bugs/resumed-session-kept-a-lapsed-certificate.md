# A resumed TLS session kept a lapsed certificate

**Found by:** An independent test of the ports.

**How it showed:** The JDK's HTTP client had been given a renewed certificate in time. Once the old one expired, 30 reads of 30 got 503, each on a new connection.

**Cause:** A resumed handshake asks for no certificate, and each refusal came with a fresh ticket for the old one.

**Fix:** A node issues and takes no session tickets.

**Tried and dropped:** Nothing. Netty turns tickets on for each engine, so the option is set there and not on the context.

**Test:** `TlsTest.aStockClientThatWouldResume…`.

**Cost:** A stock client makes a full handshake for each connection. Tidemark's own never resumed.
