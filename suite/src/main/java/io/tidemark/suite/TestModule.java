package io.tidemark.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.xml.sax.InputSource;

/** A module that Maven has built, with its test classes and the flags for their JVM. */
record TestModule(Path folder, List<String> flags, List<String> classes) {
  /** The names that Surefire takes for tests. */
  private static final Pattern TEST = Pattern.compile("(Test\\w*|\\w*Test(s|Case)?)\\.java");

  static List<TestModule> all(Path home) throws IOException {
    var modules = new ArrayList<TestModule>();
    for (String name : words(home, "/*/*[local-name()='modules']")) {
      Path folder = home.resolve(name);
      Path sources = folder.resolve("src/test/java");
      boolean onRequest = !words(folder, "//*[local-name()='skipTests']").isEmpty();
      if (Files.isDirectory(sources) && !onRequest) {
        modules.add(
            new TestModule(
                folder, words(folder, "//*[local-name()='test.jvm']"), classes(sources)));
      }
    }
    return modules;
  }

  /** The same, with the classes whose simple names match. */
  TestModule only(String pattern) {
    return new TestModule(
        folder,
        flags,
        classes.stream().filter(name -> name.matches(".*\\.(" + pattern + ")")).toList());
  }

  String classPath() throws IOException {
    Path target = folder.resolve("target");
    return String.join(
        ":",
        target.resolve("test-classes").toString(),
        target.resolve("classes").toString(),
        Files.readString(target.resolve("test.classpath")));
  }

  private static List<String> classes(Path sources) throws IOException {
    try (Stream<Path> files = Files.walk(sources)) {
      return files
          .filter(file -> TEST.matcher(String.valueOf(file.getFileName())).matches())
          .map(file -> sources.relativize(file).toString().replace(".java", "").replace('/', '.'))
          .sorted()
          .toList();
    }
  }

  private static List<String> words(Path folder, String element) throws IOException {
    Path pom = folder.resolve("pom.xml");
    try {
      var source = new InputSource(pom.toUri().toString());
      String text = XPathFactory.newInstance().newXPath().evaluate(element, source);
      return Stream.of(text.split("\\s+", -1)).filter(word -> !word.isEmpty()).toList();
    } catch (XPathExpressionException e) {
      throw new IOException("cannot read " + pom, e);
    }
  }
}
