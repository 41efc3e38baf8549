/**
 * Turns a Kafka record into changes: a decoder gives its fields as JSON, and a mapping uses them.
 */
@NullMarked
package io.tidemark.kafka.records;

import org.jspecify.annotations.NullMarked;
