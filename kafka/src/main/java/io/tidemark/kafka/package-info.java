/**
 * The Kafka connector. The origins' log, not Kafka, remembers how far each partition has come, and
 * takes a write only from there. So no crash, rebalance or second connector can save a record
 * twice.
 */
package io.tidemark.kafka;
