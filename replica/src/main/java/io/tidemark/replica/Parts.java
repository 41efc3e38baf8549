package io.tidemark.replica;

import io.tidemark.bulk.Chunks;
import io.tidemark.core.io.Env;
import io.tidemark.store.Table;
import io.tidemark.stream.Feed;

/**
 * What the pieces of one replica share.
 *
 * @param wake has the replica look at everything again, soon
 */
record Parts(
    Env env,
    Feed feed,
    Chunks chunks,
    Table table,
    ReplicaSettings settings,
    Observer observer,
    Served served,
    Integrity integrity,
    Runnable wake) {}
