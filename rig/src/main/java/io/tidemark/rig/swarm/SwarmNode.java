package io.tidemark.rig.swarm;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cli.LogLines;
import io.tidemark.core.Node;
import io.tidemark.core.Role;
import io.tidemark.core.codec.Decoder;
import io.tidemark.core.fleet.Rendezvous;
import io.tidemark.core.version.ChunkId;
import io.tidemark.net.Address;
import io.tidemark.net.FileDisk;
import io.tidemark.net.Transport;
import io.tidemark.net.Urgency;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32;
import org.slf4j.LoggerFactory;

/**
 * One node of a transfer. Its arguments are a folder, a file, the size of a chunk, its own place in
 * the list of nodes, and that list, each as {@code ROLE,ZONE,HOST:PORT}. It says {@code ready}. An
 * origin, which alone reads the file, adds the table's name, and may add that of a smaller one to
 * warm up with. Then:
 *
 * <ul>
 *   <li>{@code follow} starts the stream, and is answered with {@code following}.
 *   <li>{@code start NAME} starts the transfer. A subscriber answers {@code done} at its end.
 *   <li>{@code report} is answered with the bytes sent, the sum of the chunks' CRC-32s, and the
 *       median, 99th percentile and worst of the stream's round trips in microseconds.
 * </ul>
 */
public final class SwarmNode {

  /** The system property that names the class of the mover. */
  static final String MOVER = "tidemark.rig.mover";

  private SwarmNode() {}

  /** Obeys the standard input until it ends. */
  public static void main(String[] args) throws IOException {
    LogLines.install();
    var nodes = new ArrayList<Node>();
    for (String node : List.of(args).subList(4, args.length)) {
      String[] parts = node.split(",", 3);
      nodes.add(new Node("node" + nodes.size(), Role.valueOf(parts[0]), parts[1], parts[2], ""));
    }
    Node self = nodes.get(Integer.parseInt(args[3]));
    List<Node> tree = nodes.stream().filter(node -> node.role() != Role.SUBSCRIBER).toList();
    Urgency bulk = self.role() == Role.SUBSCRIBER ? Urgency.LIVE : Urgency.BULK;
    try (var transport = new Transport(Address.parse(self.address()), null, bulk, SwarmNode::die)) {
      Mover mover =
          Mover.make(
              System.getProperty(MOVER), transport.bulkEnv(), new FileDisk(Path.of(args[0])), self);
      var probe = new StreamProbe(transport.streamEnv(), mover::streamDelay);
      boolean origin = self.role() == Role.ORIGIN;
      List<byte[]> chunks =
          origin ? chunks(Path.of(args[1]), Integer.parseInt(args[2])) : List.of();
      System.out.println(
          "ready "
              + (origin
                  ? mover.seed(chunks) + " " + mover.seed(chunks.subList(0, chunks.size() / 2))
                  : ""));
      long sentBefore = 0;
      var sum = new AtomicLong();
      var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        String[] words = line.split(" ", 2);
        switch (words[0]) {
          case "follow" -> {
            parentOf(self, tree).ifPresent(probe::follow);
            System.out.println("following");
          }
          case "start" -> {
            probe.reset();
            sum.set(0);
            sentBefore = mover.bytesSent();
            ChunkId table = ChunkId.decode(new Decoder(HexFormat.of().parseHex(words[1])));
            mover
                .start(table, tree, chunk -> sum.addAndGet(crc(chunk)))
                .whenComplete(
                    (_, failure) -> System.out.println(failure == null ? "done" : failure));
          }
          default ->
              System.out.println(
                  (mover.bytesSent() - sentBefore) + " " + sum + " " + probe.summary());
        }
      }
    }
  }

  /** A node of the nearest level above, in the same zone if there is one. */
  public static Optional<Node> parentOf(Node self, List<Node> tree) {
    return Rendezvous.rank(self.name(), tree).stream()
        .filter(node -> node.role().compareTo(self.role()) < 0)
        .min(
            Comparator.comparing(Node::role)
                .reversed()
                .thenComparing(node -> !node.zone().equals(self.zone())));
  }

  static long crc(byte[] chunk) {
    var crc = new CRC32();
    crc.update(chunk);
    return crc.getValue();
  }

  private static List<byte[]> chunks(Path file, int chunkBytes) throws IOException {
    var chunks = new ArrayList<byte[]>();
    try (InputStream in = Files.newInputStream(file)) {
      for (byte[] chunk = in.readNBytes(chunkBytes);
          chunk.length > 0;
          chunk = in.readNBytes(chunkBytes)) {
        chunks.add(chunk);
      }
    }
    return chunks;
  }

  private static void die(Throwable failure) {
    LoggerFactory.getLogger(SwarmNode.class).error("A broken invariant", failure);
    Runtime.getRuntime().halt(1);
  }
}
