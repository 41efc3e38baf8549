package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** A fault, planted by editing a copy of the source. So the product has no switch for it. */
final class Plant {
  private static final String PACKAGE = "io.tidemark.consensus.";
  private static final Path SOURCE =
      Path.of(System.getProperty("tidemark.home"), "consensus/src/main/java/io/tidemark/consensus");

  private record Edit(String file, String from, String to) {}

  private final String name;
  private final List<Edit> edits = new ArrayList<>();

  Plant(String name) {
    this.name = name;
  }

  /** {@code from} must occur once, whatever its spacing. {@code $0} in {@code to} stands for it. */
  Plant edit(String file, String from, String to) {
    edits.add(new Edit(file, from, to));
    return this;
  }

  /** A {@link Storm} that runs the faulty code. */
  @SuppressWarnings("unchecked")
  LongFunction<Map<String, Long>> grow(Path folder) throws Exception {
    return (LongFunction<Map<String, Long>>)
        load(Storm.class, folder).getConstructor().newInstance();
  }

  /** A copy of a class that uses the faulty code. */
  Class<?> load(Class<?> user, Path folder) throws Exception {
    var sources = new LinkedHashMap<String, String>();
    for (Edit edit : edits) {
      String source = sources.get(edit.file);
      source = source != null ? source : Files.readString(SOURCE.resolve(edit.file + ".java"));
      String pattern =
          Arrays.stream(edit.from.split("\\s+"))
              .map(Pattern::quote)
              .collect(Collectors.joining("\\s+"));
      Matcher found = Pattern.compile(pattern).matcher(source);
      assertThat(found.results()).as("places for %s", edit.from).hasSize(1);
      sources.put(edit.file, found.replaceFirst(edit.to));
    }
    var arguments = new ArrayList<>(List.of("-proc:none", "-d", folder.toString()));
    for (var source : sources.entrySet()) {
      Path file = folder.resolve(Path.of(source.getKey() + ".java").getFileName());
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
    return new Loader(folder).loadClass(user.getName());
  }

  @Override
  public String toString() {
    return name;
  }

  /** Loads this module afresh, with the edited classes in place of the real ones. */
  private static final class Loader extends ClassLoader {
    private final Path edited;

    Loader(Path edited) {
      super(Plant.class.getClassLoader());
      this.edited = edited;
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      Class<?> known =
          name.startsWith(PACKAGE) ? findLoadedClass(name) : super.loadClass(name, resolve);
      if (known != null) {
        return known;
      }
      String path = name.replace('.', '/') + ".class";
      Path own = edited.resolve(path);
      try (InputStream in =
          Files.exists(own) ? Files.newInputStream(own) : getParent().getResourceAsStream(path)) {
        byte[] bytes = in.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }
}
