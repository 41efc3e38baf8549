import io.tidemark.client.Subscriber;
import java.nio.file.Path;

/**
 * Reads agents' shared files. Its arguments are the tables, and then each agent's name and folder.
 */
public final class Attached {
  public static void main(String[] args) throws InterruptedException {
    for (int i = 1; i < args.length; i += 2) {
      Subscriber agent = Subscriber.attach(Path.of(args[i + 1]));
      for (String table : args[0].split(",")) {
        String who = "'node':'%s','run':'java-attached','table':'%s'".formatted(args[i], table);
        Reads.start(agent.table(table), who, "attached-java");
      }
    }
    Thread.currentThread().join();
  }
}
