package io.tidemark.client.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.write.Confirmation;
import io.tidemark.api.write.Receipt;
import io.tidemark.api.write.Submission;
import io.tidemark.client.RefusedException;
import io.tidemark.client.UnavailableException;
import io.tidemark.client.http.Call;
import io.tidemark.core.Change;
import io.tidemark.core.row.RowEditor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** The origins' rules for numbered writes, behind a network whose faults a seed draws. */
final class UnreliableOrigins implements Carrier {
  enum Fault {
    EXPIRY,
    LOST_ANSWER,
    /** The caller gives up, and its request arrives before that, later or never. */
    OUTAGE
  }

  private final Random random;
  private final Set<Fault> faults;
  private final Map<String, List<Receipt>> writers = new HashMap<>();
  private final List<Submission> strays = new ArrayList<>();
  private final List<Change> log = new ArrayList<>();
  private final Map<String, List<List<Change>>> contents = new HashMap<>();
  private int opened;

  UnreliableOrigins(long seed, Set<Fault> faults) {
    this.random = new Random(seed);
    this.faults = faults;
  }

  /** The table refuses every increment, and nothing else. */
  static boolean refuses(List<Change> write) {
    return write.getFirst().op() == Change.Op.INCREMENT;
  }

  /** What is saved once every stray request has arrived. */
  synchronized List<Change> finalLog() {
    while (!strays.isEmpty()) {
      arriveUnanswered(strays.removeFirst());
    }
    return List.copyOf(log);
  }

  @Override
  public CompletableFuture<byte[]> send(Call call, long deadlineNanos, Runnable onDoubt) {
    return CompletableFuture.supplyAsync(() -> carry(call, onDoubt), Thread::startVirtualThread);
  }

  private byte[] carry(Call call, Runnable onDoubt) {
    if (call.bytes().length == 0) {
      return open();
    }
    Submission body = Submission.fromBytes(call.bytes());
    travel();
    if (strikes(Fault.OUTAGE)) {
      stray(body);
      onDoubt.run();
      throw new UnavailableException("outage", null);
    }
    if (strikes(Fault.LOST_ANSWER)) {
      arriveUnanswered(body);
      onDoubt.run();
      travel();
    }
    var answer = new Confirmation(arrive(body), 0);
    travel();
    return answer.toBytes();
  }

  private synchronized byte[] open() {
    if (strikes(Fault.OUTAGE)) {
      throw new UnavailableException("outage", null);
    }
    writers.put("w" + ++opened, new ArrayList<>());
    return ("{\"writer\":\"w" + opened + "\"}").getBytes(UTF_8);
  }

  /** Lets requests overtake each other. */
  private void travel() {
    LockSupport.parkNanos(random.nextInt(1_500_000));
  }

  private boolean strikes(Fault fault) {
    return faults.contains(fault) && random.nextInt(12) == 0;
  }

  private synchronized void stray(Submission body) {
    switch (random.nextInt(3)) {
      case 0 -> arriveUnanswered(body);
      case 1 -> strays.add(body);
      default -> {}
    }
  }

  private void arriveUnanswered(Submission body) {
    try {
      arrive(body);
    } catch (RefusedException unheard) {
      // It saved nothing.
    }
  }

  private synchronized Receipt arrive(Submission body) {
    if (!strays.isEmpty() && random.nextBoolean()) {
      arriveUnanswered(strays.removeFirst());
    }
    if (strikes(Fault.EXPIRY)) {
      writers.remove(body.writer());
    }
    List<Receipt> history = writers.get(body.writer());
    String place = body.writer() + "/" + body.seq();
    if (history == null) {
      throw refusal("writer_expired");
    } else if (body.seq() > history.size() + 1) {
      throw refusal("skipped_number");
    } else if (body.seq() <= history.size() - Submission.NUMBERS_KEPT) {
      throw refusal("number_too_old");
    } else if (body.seq() > history.size()) {
      history.add(save(body.parts()));
      contents.put(place, body.parts());
    } else if (!body.parts().equals(contents.get(place))) {
      throw refusal("reused_number");
    }
    return history.get((int) body.seq() - 1);
  }

  private Receipt save(List<List<Change>> parts) {
    int after = log.size();
    var refused = new ArrayList<Receipt.Fault>();
    for (int part = 0; part < parts.size(); part++) {
      if (refuses(parts.get(part))) {
        refused.add(new Receipt.Fault(part, 0, RowEditor.Outcome.NOT_A_NUMBER));
      } else {
        log.addAll(parts.get(part));
      }
    }
    return new Receipt(after, log.size() - after, refused);
  }

  private static RefusedException refusal(String code) {
    return RefusedException.of(409, ("{\"error\":\"" + code + "\"}").getBytes(UTF_8));
  }
}
