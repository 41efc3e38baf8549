# Kafka topics as they are

**The problem.** The connector took only changes in its own JSON. Pointed at a topic of Avro, it set every record aside and exited with 0.
The only hook was an interceptor, which sees a whole poll: one record that made it throw cost them all, and replay could not use it.

**The design.** Every decoder gives JSON, the mapping gives changes as JSON, and the one parser of changes reads those. So limits, messages and new
operations reach mapped records with no more code. That costs two more passes over a record. It was not timed.

| Question | Chosen | Others |
|---|---|---|
| The mapping's language | Changes with `${field}`, `when` and `each` | jq or CEL can compute, but turn `1.10` and 64-bit ids into other text, and are a language to learn. A `Deserializer` covers what is left |
| The registry's client | Two GETs | Confluent's is not on Maven Central |
| Protobuf's schemas | Ask for descriptors, as Confluent's Python client does | Parsing `.proto` text needs Wire and Kotlin's runtime |
| Reading Avro | Walk the schema over the library's binary decoder | Its generic reader allocates the length that a damaged record claims |
| What is set aside | The decoded record | With the raw one, erasure cannot find a key: a number is a varint, and a string's length byte can pass for a letter of it |
| When to stop | Ten unusable records, at ten to one, judged before a poll is saved | A share of all records so far notices a producer's change only after as many records again. Stopping at the first would let one bad record stop a feed |

**A trap.** A first start reads the topic, to see whether the table already holds its records. With the wrong decoder it finds no key, passes, and makes the
sources; the next start, with the right one, would then skip the check. So that reading stops by the same rule.

**Not tried** against a real registry: the tests' one answers as the API's documents say. Schema ids in a record's headers are not read.
