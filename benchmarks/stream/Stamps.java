import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.ProtectionDomain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A Java agent that notes when each change passes each hop, in a file for each process of a rig's
 * fleet. A note is three longs: the hop, the time and a key. hops.py reads them.
 */
public class Stamps {
  /** The methods that begin each hop. One with a "!" is noted as it returns. */
  static final List<String> HOPS =
      List.of(
          "rig/roles/Load.send",
          "client/write/Session.send",
          "client/write/OriginConnection.send",
          "node/http/ServedLine.channelRead0",
          "origin/writes/WriterQueues.submit",
          "origin/writes/EntryBatcher.propose",
          "consensus/raft/RaftFollower.onAppend",
          "consensus/journal/JournalFiles.append",
          "consensus/journal/JournalFiles.append!",
          "consensus/raft/Progress.onAck",
          "origin/consensus/Replication.apply",
          "stream/OriginFeed.append",
          "stream/tree/FrameIntake.take",
          "rig/roles/VisibleLog.add",
          "net/SocketLink.channelRead",
          "consensus/raft/Election.stand",
          "origin/writes/LeaderClock.takeOver");

  static final int DUE = HOPS.size();
  static final AtomicInteger NEXT = new AtomicInteger();
  static final ClassValue<Map<String, Method>> GETTERS =
      new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> type) {
          var all = new HashMap<String, Method>();
          for (Method method : type.getDeclaredMethods()) {
            if (method.getParameterCount() == 0 && method.trySetAccessible()) {
              all.put(method.getName(), method);
            }
          }
          return all;
        }
      };

  static LongBuffer notes;
  static long offered;
  static long sent;

  public static void premain(String folder, Instrumentation jvm) throws Exception {
    var words = List.of(System.getProperty("sun.java.command").split(" "));
    int named = words.indexOf("--name");
    if (words.contains("monitor") || (named < 0 && !words.contains("fleet"))) {
      return;
    }
    String name = named < 0 ? "driver" : words.get(named + 1);
    Path path = Path.of(folder, name + "." + ProcessHandle.current().pid() + ".stamps");
    try (var file =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      var bytes = file.map(FileChannel.MapMode.READ_WRITE, 0, 32 << 20).load();
      notes = bytes.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }
    jvm.addTransformer(
        new ClassFileTransformer() {
          @Override
          public byte[] transform(
              ClassLoader loader, String type, Class<?> old, ProtectionDomain domain, byte[] code) {
            String prefix = type == null ? "?" : type.replace("io/tidemark/", "") + ".";
            boolean wanted = false;
            for (String hop : HOPS) {
              wanted |= hop.startsWith(prefix);
            }
            return wanted ? stamped(loader, prefix, code) : null;
          }
        });
  }

  static byte[] stamped(ClassLoader loader, String prefix, byte[] code) {
    var resolver = ClassHierarchyResolver.ofResourceParsing(loader);
    var files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
    return files.transformClass(
        files.parse(code),
        (type, element) -> {
          if (element instanceof MethodModel method && !method.flags().has(AccessFlag.BRIDGE)) {
            var calls = calls(method, prefix + method.methodName().stringValue());
            type.transformMethod(method, MethodTransform.transformingCode(calls));
          } else {
            type.with(element);
          }
        });
  }

  static CodeTransform calls(MethodModel method, String name) {
    return new CodeTransform() {
      @Override
      public void atStart(CodeBuilder code) {
        call(code, HOPS.indexOf(name), method);
      }

      @Override
      public void accept(CodeBuilder code, CodeElement element) {
        call(code, element instanceof ReturnInstruction ? HOPS.indexOf(name + "!") : -1, method);
        code.with(element);
      }
    };
  }

  /** Calls {@link #hit} with the method's first three arguments. */
  static void call(CodeBuilder code, int hop, MethodModel method) {
    if (hop < 0) {
      return;
    }
    code.loadConstant(hop);
    var types = method.methodTypeSymbol().parameterList();
    for (int i = 0, slot = 1; i < 3; i++) {
      if (i >= types.size()) {
        code.aconst_null();
        continue;
      }
      TypeKind kind = TypeKind.from(types.get(i));
      code.loadLocal(kind, slot);
      slot += kind.slotSize();
      if (kind != TypeKind.REFERENCE) {
        var boxing = MethodTypeDesc.of(ConstantDescs.CD_Long, ConstantDescs.CD_long);
        code.conversion(kind, TypeKind.LONG).invokestatic(ConstantDescs.CD_Long, "valueOf", boxing);
      }
    }
    ClassDesc any = ConstantDescs.CD_Object;
    var hit = MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_int, any, any, any);
    code.invokestatic(ClassDesc.of("Stamps"), "hit", hit);
  }

  public static void hit(int hop, Object a, Object b, Object c) {
    long now = System.nanoTime();
    try {
      put(hop, now, key(hop, a, b, c));
    } catch (ReflectiveOperationException | RuntimeException e) {
      // A rehearsal's stand-ins have no key.
    }
  }

  /** A position, a request's number or an entry's index. */
  static long key(int hop, Object a, Object b, Object c) throws ReflectiveOperationException {
    switch (hop) {
      case 0:
        put(DUE, (Long) c * 1000, offered += (Long) b);
        return offered;
      case 1:
        for (Object write : (List<?>) a) {
          sent += ((List<?>) get(write, "changes")).size();
        }
        return sent;
      case 4:
        return (Long) get(get(a, "claim"), "seq");
      case 5:
        for (Object waiting : ((List<?>) a).reversed()) {
          Object proposal = get(waiting, "proposal");
          if (proposal.getClass().getName().endsWith("$Save")) {
            return (Long) get(get(proposal, "claim"), "seq");
          }
        }
        return 0;
      case 6, 7, 8:
        return (Long) get(get(a, "previous"), "index") + ((List<?>) get(a, "entries")).size();
      case 9:
        return (Long) get(a, "synced");
      case 10:
        return (Long) get(a, "index");
      case 11:
        return (Long) get(a, "through");
      case 12:
        var batches = (List<?>) get(b, "batches");
        return batches.isEmpty() ? -1 : (Long) get(batches.getLast(), "through");
      case 13:
        return (Long) b;
      default:
        return 0;
    }
  }

  static Object get(Object from, String name) throws ReflectiveOperationException {
    return GETTERS.get(from.getClass()).get(name).invoke(from);
  }

  static void put(int hop, long nanos, long key) {
    int at = NEXT.getAndAdd(3);
    if (at + 3 <= notes.limit()) {
      notes.put(at, hop).put(at + 1, nanos).put(at + 2, key);
    }
  }
}
