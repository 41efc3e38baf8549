package io.tidemark.server.origin;

import io.tidemark.bulk.Bulk;
import io.tidemark.core.Catalog;
import io.tidemark.core.Role;
import io.tidemark.formats.Json;
import io.tidemark.node.Metrics;
import io.tidemark.origin.consensus.Consensus;
import io.tidemark.origin.member.Member;
import io.tidemark.origin.tables.TableFigures;
import io.tidemark.origin.tables.TableRows;
import io.tidemark.stream.OriginFeed;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What an origin says of itself, in {@code /v1/status} and in its metrics. */
record OriginStatus(
    Member member,
    Consensus consensus,
    OriginFeed feed,
    Bulk bulk,
    TableRows tables,
    Supplier<@Nullable String> awaited) {
  private String reason() {
    String closed = awaited.get();
    return closed == null || !member.problem().isEmpty()
        ? member.problem()
        : "the cluster takes no writes, and waits for " + closed;
  }

  Map<String, @Nullable Object> fields() {
    Catalog catalog = member.catalog();
    return Json.object(
        "leader", consensus.isLeader(),
        "term", consensus.term(),
        "head", consensus.head(),
        "ready", member.whyNotReady() == null,
        "reason", reason(),
        "log_id", catalog == null ? null : catalog.logId().toString(),
        "version", catalog == null ? null : catalog.live(),
        "log_after", feed.after(),
        "log_bytes", feed.bytes(),
        "children", feed.children(),
        "waiting_children", feed.waitingChildren(),
        "bulk_bytes_sent", bulk.bytesSent(),
        "bulk_bytes_received", bulk.bytesReceived(),
        "bulk_bytes_sent_by_role", sentByRole());
  }

  private Map<String, Long> sentByRole() {
    var sent = new LinkedHashMap<String, Long>();
    for (Role role : Role.values()) {
      sent.put(role.word(), bulk.bytesSent(role));
    }
    return sent;
  }

  /** A figure of each loaded table, by the version that it serves. */
  private Map<String, Long> each(ToLongFunction<TableFigures> figure) {
    var figures = new TreeMap<String, Long>();
    tables
        .figures()
        .forEach(table -> figures.put(Long.toString(table.version()), figure.applyAsLong(table)));
    return figures;
  }

  /** Those that all tables have in common. */
  void registerRaft(Metrics metrics) {
    metrics.gauge("origin_leader", "1 on the Raft leader.", () -> consensus.isLeader() ? 1 : 0);
    metrics.gauge("origin_term", "Raft's term, which rises with each election.", consensus::term);
  }

  void register(Metrics metrics) {
    metrics.gauge(
        "origin_problem", "1 while /v1/status gives a reason.", () -> reason().isEmpty() ? 0 : 1);
    metrics.gauge("head_position", "The position of the last saved change.", consensus::head);
    metrics.gauge("log_bytes", "The size of the log on disk.", feed::bytes);
    metrics.gauge("children", "Nodes that this one is the primary parent of.", feed::children);
    metrics.gauge(
        "origin_waiting_children",
        "Subscribers that it has no room to feed.",
        feed::waitingChildren);

    metrics.gauge(
        "origin_table_rows",
        "Rows in each table in service.",
        "version",
        () -> each(TableFigures::rows));
    metrics.gauge(
        "origin_table_memory_bytes",
        "Memory of each table in service.",
        "version",
        () -> each(TableFigures::memoryBytes));
    metrics.gauge(
        "origin_table_anomalies",
        "Changes since loading that incremented a non-number, overflowed or passed the row limit.",
        "version",
        () -> each(TableFigures::anomalies));
  }
}
