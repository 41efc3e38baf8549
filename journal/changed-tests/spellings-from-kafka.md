# Two scripts on values from Kafka, read a second time

Their finders thought that either behaviour might be meant. The reader had written neither the scripts nor the fix.

**An unset optional Protobuf field.** The script is right. The manual of 0.4.0 said that such a field is null, with no exception for a declared default.
With the default, a record that set one tag overwrote another. The control differs only in that default. The fix stands.

**An Avro timestamp.** The script shows a real difference: a feed saves the number, and a Parquet build saves text. But the manual of 0.4.0 promises each spelling,
so the script asks for a promise to be broken. Saving text would respell tags, and keys that are made from them, under running feeds, and old and new connectors would disagree during an upgrade.
No default suits both a table that follows the manual and one that expects text. The script is unchanged and still expected to fail. A job can cast the column to the feed's number.
