package io.tidemark.client;

import io.tidemark.bulk.BulkSettings;
import io.tidemark.client.http.HttpDirectory;
import io.tidemark.client.http.KnownOrigins;
import io.tidemark.client.http.Origins;
import io.tidemark.core.HeapShare;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.Slice;
import io.tidemark.core.TableName;
import io.tidemark.net.Address;
import io.tidemark.net.FileDisk;
import io.tidemark.net.tls.Credentials;
import io.tidemark.replica.ReplicaSettings;
import io.tidemark.replica.StagingAccount;
import io.tidemark.replica.Subscription;
import io.tidemark.store.Table;
import io.tidemark.store.TableSettings;
import io.tidemark.stream.StreamSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Configures a {@link Subscriber}. Only the origins and the directory are required. */
public final class SubscriberBuilder {
  private static final Address EVERY_INTERFACE = new Address("0.0.0.0", 0);

  private final Map<TableName, List<Listener>> listeners = new HashMap<>();
  private final Map<TableName, Review> reviews = new HashMap<>();
  private final Map<TableName, Long> caps = new HashMap<>();
  private final Map<TableName, StreamSettings> streams = new HashMap<>();
  private List<TableName> tables = List.of(TableName.DEFAULT);
  private Map<TableName, Slice> slices = Map.of();
  private List<String> origins = List.of();
  private List<String> relays = List.of();
  private @Nullable Path directory;
  private @Nullable SharedFolder share;
  private @Nullable String name;
  private String region = Node.DEFAULT_REGION;
  private String zone = "default";
  private @Nullable Address listen;
  private @Nullable Address http;
  private @Nullable String advertise;
  private String statusUrl = "";
  private @Nullable Path credentials;
  private @Nullable Credentials shared;
  private boolean insecure;
  private TableSettings table = TableSettings.defaults();
  private StreamSettings stream = StreamSettings.defaults();
  private BulkSettings bulk = BulkSettings.defaults();
  private ReplicaSettings replica = ReplicaSettings.defaults();

  SubscriberBuilder() {}

  /** The origins' HTTP URLs. */
  public SubscriberBuilder origins(List<String> urls) {
    origins = List.copyOf(urls);
    return this;
  }

  public SubscriberBuilder origins(String... urls) {
    return origins(List.of(urls));
  }

  /**
   * The HTTP URLs of a few relays, or of a load balancer for them. They are asked only when no
   * origin answers, so that a new host starts while every origin is down.
   */
  public SubscriberBuilder relays(List<String> urls) {
    relays = List.copyOf(urls);
    return this;
  }

  public SubscriberBuilder relays(String... urls) {
    return relays(List.of(urls));
  }

  /**
   * The tables to hold, in place of {@code default}. It waits for any that does not exist yet. Once
   * all are live, it deletes any other table that its directory holds. A name such as {@code
   * "ids:0/4"} asks for only that {@link Slice} of the table.
   */
  public SubscriberBuilder tables(List<String> names) {
    var distinct = new LinkedHashMap<TableName, Slice>();
    for (String given : names) {
      String[] parts = given.split(":", 2);
      Slice slice = parts.length == 1 ? Slice.WHOLE : Slice.parse(parts[1]);
      Slice other = distinct.put(new TableName(parts[0]), slice);
      if (other != null && !other.equals(slice)) {
        throw new IllegalArgumentException(
            "the table %s is named with two slices, but a host holds only one".formatted(parts[0]));
      }
    }
    if (distinct.isEmpty() || distinct.size() > TableName.MAX_TABLES) {
      throw new IllegalArgumentException(
          "a subscriber holds 1 to " + TableName.MAX_TABLES + " tables");
    }
    tables = List.copyOf(distinct.keySet());
    slices = distinct;
    return this;
  }

  public SubscriberBuilder tables(String... names) {
    return tables(List.of(names));
  }

  /** A folder for its checkpoint and log, locked while it runs. All of it can be lost. */
  public SubscriberBuilder directory(Path path) {
    directory = path.toAbsolutePath().normalize();
    return this;
  }

  /**
   * Keeps its tables in this folder on a tmpfs, where other processes {@linkplain Subscriber#attach
   * read them}, and takes over any that it finds there. They stay when it is closed.
   */
  public SubscriberBuilder share(@Nullable Path folder) {
    share = folder == null ? null : new SharedFolder(folder.toAbsolutePath().normalize());
    return this;
  }

  /** Its name in the fleet, which must be unique. By default made from the host and directory. */
  public SubscriberBuilder name(String value) {
    name = value;
    return this;
  }

  /**
   * A group of zones that are near each other. It takes parents and peers from its own region while
   * any is alive. Without this, all zones are one region.
   */
  public SubscriberBuilder region(String value) {
    region = value;
    return this;
  }

  /** Its failure domain. It prefers the relays and peers of its own zone. */
  public SubscriberBuilder zone(String value) {
    zone = value;
    return this;
  }

  /**
   * Where peers fetch chunks from it, as {@code HOST:PORT}. By default a free port: on loopback if
   * the origins are there, and otherwise on every interface.
   */
  public SubscriberBuilder listen(String address) {
    listen = Address.parse(address);
    return this;
  }

  /** The {@code HOST} or {@code HOST:PORT} at which peers reach it, where that differs. */
  public SubscriberBuilder advertise(@Nullable String address) {
    advertise = address;
    return this;
  }

  /**
   * Opens a sidecar's HTTP port at this {@code HOST:PORT}, with its reads, status, readiness and
   * metrics. The {@linkplain Status#node status} has its URL.
   */
  public SubscriberBuilder http(@Nullable String address) {
    http = address == null ? null : Address.parse(address);
    return this;
  }

  /**
   * A URL for operators, shown beside its name in the fleet's status. By default that of {@link
   * #http}.
   */
  public SubscriberBuilder statusUrl(String url) {
    statusUrl = url;
    return this;
  }

  /** A folder with {@code ca.crt}, {@code tls.crt} and {@code tls.key}, reloaded on change. */
  public SubscriberBuilder credentials(@Nullable Path folder) {
    credentials = folder;
    return this;
  }

  /** In place of a folder, credentials that the process has loaded for its other ports. */
  public SubscriberBuilder sharedCredentials(@Nullable Credentials loaded) {
    shared = loaded;
    return this;
  }

  /** Lets it listen beyond loopback without credentials, where anyone can then read the table. */
  public SubscriberBuilder insecure(boolean value) {
    insecure = value;
    return this;
  }

  /** The most memory outside the heap for all its tables. By default from the container's limit. */
  public SubscriberBuilder memoryCapBytes(long bytes) {
    table = table.withMemoryCapBytes(bytes);
    return this;
  }

  /** Sets this much of that aside for one table, as its own cap. The others share the rest. */
  public SubscriberBuilder memoryCapBytes(String name, long bytes) {
    caps.put(new TableName(name), table.withMemoryCapBytes(bytes).memoryCapBytes());
    return this;
  }

  /**
   * How long it goes on answering reads after it stops being {@linkplain Subscriber#isReady ready},
   * before it drops its rows for a version that fits only in their place. 10 seconds by default.
   */
  public SubscriberBuilder drainNotice(Duration notice) {
    replica = replica.withDrainNotice(notice);
    return this;
  }

  /** How long a view may keep replaced rows alive before it expires. 10 seconds by default. */
  public SubscriberBuilder viewLifetime(Duration lifetime) {
    table = table.withViewLifetime(lifetime);
    return this;
  }

  /** The most that it sends to peers, and the most that it fetches. No limit by default. */
  public SubscriberBuilder bulkBytesPerSecond(long bytes) {
    bulk = bulk.withBudget(bytes);
    return this;
  }

  /**
   * The most cores for fetching, staging and tidying while it serves. It takes over a quarter of
   * one only while the host has them to spare. By default half of all, from 0.8 to 4.
   */
  public SubscriberBuilder stagingCores(double cores) {
    replica = replica.withStagingCores(cores);
    return this;
  }

  /** How fast it checks each table to find rotted memory: 1 KiB to 64 MiB, by default 4 MiB. */
  public SubscriberBuilder scrubBytesPerSecond(long bytes) {
    replica = replica.withScrubBytesPerSecond(bytes);
    return this;
  }

  /**
   * Asks that a busy table's changes be held back no longer than this, from 1 to 100 ms, to go
   * together. Each delivery costs processor time. By default the relays decide, and take 20 ms.
   */
  public SubscriberBuilder frameInterval(Duration interval) {
    stream = stream.asking(interval);
    return this;
  }

  /** The same for one table alone. */
  public SubscriberBuilder frameInterval(String table, Duration interval) {
    streams.put(new TableName(table), stream.asking(interval));
    return this;
  }

  /** The staleness past which it reports {@code behind}. 5 seconds by default. */
  public SubscriberBuilder behindAfter(Duration staleness) {
    replica = replica.withBehindAfter(staleness);
    return this;
  }

  /** Adds a listener to the table {@code default}. */
  public SubscriberBuilder listener(Listener listener) {
    return listener(TableName.DEFAULT.value(), listener);
  }

  public SubscriberBuilder listener(String table, Listener listener) {
    listeners
        .computeIfAbsent(new TableName(table), _ -> new ArrayList<>())
        .add(Objects.requireNonNull(listener));
    return this;
  }

  /** Has each new version of the table {@code default} reviewed before the switch. */
  public SubscriberBuilder review(Review value) {
    return review(TableName.DEFAULT.value(), value);
  }

  public SubscriberBuilder review(String table, Review value) {
    reviews.put(new TableName(table), value);
    return this;
  }

  /**
   * Starts the subscriber, which loads in the background.
   *
   * @throws IllegalArgumentException if a setting is missing or wrong
   * @throws UncheckedIOException if the directory or the port is in use, the credentials cannot be
   *     read, or it would listen beyond loopback without them
   */
  public Subscriber start() {
    if (directory == null) {
      throw new IllegalArgumentException("a subscriber needs a directory");
    }
    HttpPort port = null;
    FleetSubscriber started = null;
    try {
      Credentials loaded = credentials == null ? shared : Credentials.load(credentials);
      List<URI> urls = Origins.parse(origins, loaded != null);
      Address address = listen == null ? defaultListen(urls) : listen;
      address.requireSafeToListen(loaded != null, insecure);
      String ownName = name == null ? defaultName(directory) : name;
      Node.checkNames(ownName, region, zone);
      if (loaded != null) {
        loaded.requireRole(Role.SUBSCRIBER);
        loaded.requireName(ownName);
        for (TableName each : tables) {
          loaded.requireTable(Role.SUBSCRIBER, each);
        }
      }
      if (http != null) {
        port =
            HttpPort.open(
                new HttpPort.Settings(
                    directory, ownName, region, zone, address, http, advertise, loaded, insecure));
      }
      var options =
          new FleetSubscriber.Options(
              new KnownOrigins(origins, loaded != null),
              HttpDirectory.relayUrls(relays, loaded != null),
              directory,
              share,
              ownName,
              region,
              zone,
              address,
              advertise,
              port != null && statusUrl.isEmpty() ? port.url() : statusUrl,
              loaded);
      started =
          share == null
              ? new FleetSubscriber(options, eachTable())
              : share.startIn(() -> new FleetSubscriber(options, eachTable()));
      if (port != null) {
        started.serve(port);
      }
      return started;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    } finally {
      if (port != null && started == null) {
        port.close();
      }
    }
  }

  private List<HeldTable.Options> eachTable() throws IOException {
    for (Map<TableName, ?> byTable : List.of(listeners, reviews, caps, streams)) {
      for (TableName named : byTable.keySet()) {
        if (!tables.contains(named)) {
          throw new IllegalArgumentException(
              "a listener, review, frame interval or memory cap is for the table %s, which is not among %s"
                  .formatted(named, tables));
        }
      }
    }
    var disk = new FileDisk(Objects.requireNonNull(directory));
    Map<TableName, TableSettings> memory = HostMemory.divide(table, tables, caps, disk, share);
    BulkSettings transfers = bulk.sharing();
    var staging = new StagingAccount(tables.size());
    return tables.stream()
        .map(each ->
            new HeldTable.Options(
                each,
                sliceOf(each),
                new Subscription.Settings(
                    Objects.requireNonNull(memory.get(each)),
                    transfers,
                    streams
                        .getOrDefault(each, stream)
                        .sharingHeap(tables.size(), HeapShare.heapBytes()),
                    replica,
                    staging,
                    share == null
                        ? Table::new
                        : share.opener(each, sliceOf(each).groups().bits(), disk)),
                List.copyOf(listeners.getOrDefault(each, List.of())),
                reviews.get(each)))
        .toList();
  }

  private Slice sliceOf(TableName held) {
    return slices.getOrDefault(held, Slice.WHOLE);
  }

  /** Goes by the first origin whose name resolves: that of one which is down may be gone. */
  static Address defaultListen(List<URI> origins) {
    for (URI origin : origins) {
      var found = new InetSocketAddress(Address.parse(origin.getRawAuthority()).host(), 0);
      if (!found.isUnresolved()) {
        return found.getAddress().isLoopbackAddress() ? Address.ANY_LOOPBACK_PORT : EVERY_INTERFACE;
      }
    }
    return EVERY_INTERFACE;
  }

  private static String defaultName(Path directory) throws IOException {
    return "%s-%08x".formatted(Address.machineName(), directory.toString().hashCode());
  }
}
