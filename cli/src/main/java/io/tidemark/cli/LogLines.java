package io.tidemark.cli;

import io.tidemark.core.TableName;
import io.tidemark.core.io.TableScope;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.bridge.SLF4JBridgeHandler;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPLogger;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Writes the log to standard error. Every message is escaped in this one place, so no name that a
 * user or a peer chose can forge a line. TIDEMARK_LOG sets the level; libraries log one level less.
 */
public final class LogLines implements SLF4JServiceProvider {
  private static final int MAX_QUEUED_CHARS = 1 << 20;
  private static final Duration FLUSH_LIMIT = Duration.ofSeconds(1);

  /** Its only error is a deserializer's refusal, which is how the connector ends a full poll. */
  private static final String UNPACKER =
      "org.apache.kafka.clients.consumer.internals.CompletedFetch";

  private static volatile @Nullable LogQueue queue;

  private final Level level =
      Arrays.stream(Level.values())
          .filter(known -> known.name().equalsIgnoreCase(System.getenv("TIDEMARK_LOG")))
          .findAny()
          .orElse(Level.INFO);

  /** Takes effect only before the first logger is made. */
  public static void install() {
    System.setProperty("slf4j.provider", LogLines.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
    System.setProperty("java.util.logging.config.class", FromJavaLogging.class.getName());
  }

  /**
   * From now on no thread waits for standard error, but briefly after an error, which may be the
   * process's last words. For nodes, whose threads must go on when nobody reads their log.
   */
  public static synchronized void detach() {
    if (queue == null) {
      queue = LogQueue.start(line -> System.err.print(line), MAX_QUEUED_CHARS);
      Runtime.getRuntime().addShutdownHook(new Thread(LogLines::flush));
    }
  }

  /** Waits briefly until all that was logged is written. */
  public static void flush() {
    Optional.ofNullable(queue).ifPresent(lines -> lines.flush(FLUSH_LIMIT));
  }

  static String dropped(long count) {
    return format(
        Instant.now(),
        Level.WARN,
        "LogLines",
        count + " lines were dropped, as standard error was not read",
        null);
  }

  /** Made by the JDK if a library turns to {@code java.util.logging}. */
  public static final class FromJavaLogging {
    public FromJavaLogging() {
      SLF4JBridgeHandler.install();
    }
  }

  static String format(
      Instant time, Level level, String source, String message, @Nullable Throwable failure) {
    var line =
        new StringBuilder().append(time.truncatedTo(ChronoUnit.MILLIS)).append(' ').append(level);
    line.append(' ').append(source.substring(source.lastIndexOf('.') + 1));
    TableName table = TableScope.current();
    line.append(table.isDefault() ? "" : " [" + table + "]");
    line.append(": ").append(Text.printable(table.inAdvice(message))).append('\n');
    if (failure != null) {
      var trace = new StringWriter();
      failure.printStackTrace(new PrintWriter(trace));
      trace
          .toString()
          .lines()
          .forEach(part -> line.append("    ").append(Text.printable(part.strip())).append('\n'));
    }
    return line.toString();
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name ->
        name.equals(UNPACKER)
            ? NOPLogger.NOP_LOGGER
            : new Source(name, level.toInt() + 10 * levelsLess(name));
  }

  private static int levelsLess(String logger) {
    return logger.startsWith("io.tidemark") ? 0 : 1;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class Source extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1L;
    private final int threshold;

    Source(String name, int threshold) {
      this.name = name;
      this.threshold = threshold;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable failure) {
      String message = String.valueOf(MessageFormatter.basicArrayFormat(pattern, arguments));
      String line = format(Instant.now(), level, name, message, failure);
      LogQueue lines = queue;
      if (lines == null) {
        System.err.print(line);
        return;
      }
      lines.add(line);
      if (level == Level.ERROR) {
        flush();
      }
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return Level.TRACE.toInt() >= threshold;
    }

    @Override
    public boolean isDebugEnabled() {
      return Level.DEBUG.toInt() >= threshold;
    }

    @Override
    public boolean isInfoEnabled() {
      return Level.INFO.toInt() >= threshold;
    }

    @Override
    public boolean isWarnEnabled() {
      return Level.WARN.toInt() >= threshold;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
