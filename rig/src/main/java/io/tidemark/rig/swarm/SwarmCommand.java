package io.tidemark.rig.swarm;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.core.Role;
import io.tidemark.net.FileTrees;
import io.tidemark.rig.cluster.Host;
import io.tidemark.rig.cluster.Isolation;
import io.tidemark.rig.cluster.Jvms;
import io.tidemark.rig.cluster.Network;
import io.tidemark.rig.swarm.Shape.Fate;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Sets up one transfer: the file, the hosts and a fresh process on each. */
@Command(
    name = "swarm",
    description = "Times one transfer of random bytes on the reference network. Needs root.")
public final class SwarmCommand implements Callable<Integer> {
  private static final int PORT = 7400;

  @Spec private CommandSpec spec;

  @Mixin private Shape shape;

  @Option(names = "--cold", description = "Time each JVM's first transfer rather than its second.")
  private boolean cold;

  @Option(names = "--libtorrent", description = "Move the file with python3-libtorrent instead.")
  private boolean libtorrent;

  @Option(names = "--jvm-flag", description = "A flag for each node's JVM.")
  private List<String> jvmFlags = new ArrayList<>();

  @Option(names = "--dir", description = "Where the nodes keep their copies, for the run's length.")
  private Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!Isolation.inside()) {
      return Isolation.rerun(spec);
    }
    var random = new SplittableRandom(shape.seed);
    Path folder = Files.createTempDirectory(Files.createDirectories(parent), "swarm");
    var nodes = new CopyOnWriteArrayList<Contestant>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(nodes, folder)));
    long crcSum = writeFile(folder.resolve("table"), random);
    start(nodes, folder, shape.fates(random));
    new Race(nodes, shape, crcSum).run(!cold, random, spec.commandLine().getOut());
    return 0;
  }

  private long writeFile(Path file, RandomGenerator random) throws IOException {
    long crcSum = 0;
    try (OutputStream out = Files.newOutputStream(file)) {
      byte[] chunk = new byte[shape.chunkBytes];
      for (int i = 0; i < shape.chunks; i++) {
        random.nextBytes(chunk);
        crcSum += SwarmNode.crc(chunk);
        out.write(chunk);
      }
    }
    return crcSum;
  }

  private void start(List<Contestant> nodes, Path folder, List<Fate> fates) throws IOException {
    var network = new Network(Network.Kind.REFERENCE);
    var hosts = new ArrayList<Host>();
    var list = new ArrayList<String>();
    for (int i = 0; i < fates.size(); i++) {
      hosts.add(network.add(shape.mbit(i, fates.get(i))));
      list.add(shape.role(i) + "," + shape.zone(i) + "," + hosts.getLast().address() + ":" + PORT);
    }
    for (int i = 0; i < fates.size(); i++) {
      var arguments =
          new ArrayList<>(
              List.of(folder + "/node" + i, folder + "/table", "" + shape.chunkBytes, "" + i));
      arguments.addAll(list);
      nodes.add(
          new Contestant(
              shape.role(i),
              fates.get(i),
              hosts.get(i).command(program(shape.role(i), arguments))));
    }
  }

  private List<String> program(Role role, List<String> arguments) throws IOException {
    if (!libtorrent) {
      var flags = new ArrayList<>(Jvms.flags(role.word()));
      flags.addAll(jvmFlags);
      flags.add("-D" + SwarmNode.MOVER + "=" + shape.mover);
      return Jvms.java(flags, SwarmNode.class.getName(), arguments);
    }
    try (InputStream script =
        Objects.requireNonNull(getClass().getResourceAsStream("torrent_node.py"))) {
      var command =
          new ArrayList<>(
              List.of("/usr/bin/python3", "-u", "-c", new String(script.readAllBytes(), UTF_8)));
      command.addAll(arguments);
      return command;
    }
  }

  private static void cleanUp(List<Contestant> nodes, Path folder) {
    nodes.forEach(Contestant::kill);
    try {
      FileTrees.delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
