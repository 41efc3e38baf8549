package io.tidemark.node;

import io.tidemark.core.Failures;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.net.Address;
import io.tidemark.net.FileDisk;
import io.tidemark.net.FolderLock;
import io.tidemark.net.Transport;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an origin or a relay runs on: its locked folder, its loops and its two ports. */
public final class NodeHost implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeHost.class);

  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final Path dir;
  private final FileDisk disk;
  private final NodeHttp http;
  private final Transport transport;
  private final Node self;

  public NodeHost(Role role, NodeOptions options) throws IOException {
    try {
      lock(role, options.dir());
      this.dir = options.dir();
      this.disk = new FileDisk(options.dir());
      this.http = new NodeHttp(role, options);
      opened.push(http);
      this.transport = new Transport(options.listen(), options.credentials(), NodeHost::exit);
      opened.push(transport);
      Address address = Address.parse(transport.address()).advertised(options.advertise());
      this.self =
          new Node(
              options.name(),
              role,
              options.region(),
              options.zone(),
              address.toString(),
              http.url());
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /**
   * A relay needs nothing that is on its disk, so a broken or full one is no reason not to start. A
   * path at which it may never make a folder is a mistake, and is.
   */
  private void lock(Role role, Path folder) throws IOException {
    try {
      opened.push(FolderLock.acquire(folder, role));
    } catch (IOException e) {
      boolean wrongPath =
          (e instanceof AccessDeniedException || e instanceof FileAlreadyExistsException)
              && !Files.isDirectory(folder);
      if (role != Role.RELAY || e instanceof FolderLock.InUseException || wrongPath) {
        throw e;
      }
      LOG.warn("going on without a lock on {}: {}", folder, e.toString());
    }
  }

  /**
   * Ends the process at once: after a broken invariant, nothing in it is trusted to leave cleanly.
   */
  public static void exit(Throwable failure) {
    try {
      LOG.error("stopping, because of a failure that this node cannot recover from", failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  /** Ends the process at once, for a reason that is no fault of the program's. */
  public static void exit(int status, String reason) {
    try {
      LOG.error("stopping: {}", reason);
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  public Node self() {
    return self;
  }

  public Path dir() {
    return dir;
  }

  public FileDisk disk() {
    return disk;
  }

  public Transport transport() {
    return transport;
  }

  public NodeHttp http() {
    return http;
  }

  @Override
  public synchronized void close() {
    Failures.closeAll(opened);
  }
}
