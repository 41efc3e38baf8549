import io.tidemark.client.Subscriber;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** Vetoes the build named "bad" once a file exists, and prints the build that it serves. */
public final class VetoingHost {
  public static void main(String[] args) throws Exception {
    var builder = Subscriber.builder().origins(List.of(args[0])).name("host").listen(args[1]);
    builder.directory(Path.of(args[2]));
    builder.review(view -> {
      if (!"bad".equals(view.get("a").tag("build"))) {
        return Optional.empty();
      }
      System.out.println("reviewing");
      while (!Files.exists(Path.of(args[3]))) {
        LockSupport.parkNanos(10_000_000);
      }
      System.out.println("vetoing");
      return Optional.of("it is bad");
    });
    try (var host = builder.start()) {
      while (true) {
        Thread.sleep(200);
        try (var view = host.view()) {
          System.out.println("serves " + view.version() + " " + view.get("a").tag("build"));
        } catch (RuntimeException e) {
          System.out.println(e);
        }
      }
    }
  }
}
