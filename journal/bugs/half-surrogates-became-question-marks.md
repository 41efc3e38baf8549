# Half surrogates became question marks in the Java API

**Found by.** A lead from an independent test of the clients.

**How it showed.** A key that was cut inside an emoji was written, and read, as the key that ends in `?`. So different keys shared a row.

**Cause.** `String.getBytes` replaces what UTF-8 cannot encode.

**Fix.** `Utf8.bytes` refuses it, in `Change`, `Tags` and `TagName`. A read of such a key or tag finds nothing, since none can exist.

**Test.** `HalfSurrogatesTest`.

**Cost.** One more pass over each string. A program that wrote such text now gets an `IllegalArgumentException`.
