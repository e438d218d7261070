package dev.coppice.server.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntUnaryOperator;

/**
 * A clock, a file system check and performance hints that the JDK does not offer. The hints do
 * nothing on other systems, and one that the kernel declines is ignored.
 */
public final class Linux {
  static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");
  private static final boolean HAS_SCHEDULER_STATISTICS = Files.isReadable(SCHEDULER_STATISTICS);

  /** The thread id that stands for the calling thread. */
  static final int CURRENT_THREAD = 0;

  private static final int PRIO_PROCESS = 0;
  private static final int MADV_RANDOM = 1;
  private static final int MADV_HUGEPAGE = 14;
  private static final long ZEROED_STEP_BYTES = 1 << 18;
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final long CACHE_LINE_BYTES = 64;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final int O_RDONLY = 0;
  private static final int O_WRONLY = 1;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int CLOCK_BOOTTIME = 7;
  private static final int RUSAGE_SELF = 0;

  /** {@code struct rusage} is 18 longs, of which {@code ru_majflt} is the tenth. */
  private static final int RUSAGE_LONG_COUNT = 18;

  private static final int RUSAGE_MAJOR_FAULT_INDEX = 9;

  /** {@code struct statfs} is 15 longs, of which {@code f_type} is the first. */
  private static final int STATFS_LONG_COUNT = 15;

  // The C library has no functions for these system calls before its version 2.41.
  private static final long SYS_SCHED_SETATTR =
      switch (System.getProperty("os.arch")) {
        case "amd64" -> 314;
        case "aarch64" -> 274;
        default -> 0;
      };
  private static final long SYS_SCHED_GETATTR = SYS_SCHED_SETATTR + 1;

  // The layout of struct sched_attr.
  private static final long SCHED_ATTR_BYTES = 48;
  private static final long SCHED_FLAGS_OFFSET = 8;
  private static final long SCHED_RUNTIME_OFFSET = 24;

  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  private static final long TMPFS_MAGIC = 0x01021994;

  /** Seconds and nanoseconds. It is reused because a node reads the clock many times per query. */
  private static final ThreadLocal<MemorySegment> TIMESPEC =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2));

  /** A holder class, so that the functions are linked only on Linux. */
  private static final class Libc {
    static final MethodHandle SETPRIORITY = link("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    static final MethodHandle MADVISE = link("madvise", ADDRESS, JAVA_LONG, JAVA_INT);
    static final MethodHandle OPEN = link("open", ADDRESS, JAVA_INT);
    static final MethodHandle POSIX_FADVISE =
        link("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    static final MethodHandle GETRUSAGE = link("getrusage", JAVA_INT, ADDRESS);
    static final MethodHandle FALLOCATE =
        link("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
    static final MethodHandle STATFS = link("statfs", ADDRESS, ADDRESS);
    static final MethodHandle CLOSE = link("close", JAVA_INT);
    static final MethodHandle POSIX_MEMALIGN =
        link("posix_memalign", ADDRESS, JAVA_LONG, JAVA_LONG);
    static final MethodHandle FREE = link("free", FunctionDescriptor.ofVoid(ADDRESS));
    static final MethodHandle SYSCALL =
        link(
            "syscall",
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    static final MethodHandle CLOCK_GETTIME =
        link(
            "clock_gettime",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
            Linker.Option.critical(/* allowHeapAccess= */ false));

    private static MethodHandle link(String name, MemoryLayout... parameters) {
      return link(name, FunctionDescriptor.of(JAVA_INT, parameters));
    }

    @SuppressWarnings("restricted") // The launcher passes --enable-native-access.
    private static MethodHandle link(
        String name, FunctionDescriptor descriptor, Linker.Option... options) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
  }

  private Linux() {}

  /**
   * Returns a monotonic time that, unlike {@link System#nanoTime}, keeps running while the machine
   * is suspended, so that a membership lease expires meanwhile. On other systems it is {@code
   * nanoTime}.
   */
  public static long readBootTimeNanos() {
    if (!IS_LINUX) {
      return System.nanoTime();
    }
    MemorySegment timespec = TIMESPEC.get();
    int status;
    try {
      status = (int) Libc.CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, timespec);
    } catch (Throwable cause) {
      throw new IllegalStateException("the native call clock_gettime failed", cause);
    }
    if (status != 0) {
      throw new IllegalStateException("clock_gettime returned status=" + status);
    }
    return timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000L + timespec.getAtIndex(JAVA_LONG, 1);
  }

  /** Returns for how long this thread has waited for a core; 0 if the kernel does not say. */
  public static long readRunQueueNanos() {
    if (!HAS_SCHEDULER_STATISTICS) {
      return 0;
    }
    try {
      return Long.parseLong(Files.readString(SCHEDULER_STATISTICS).split(" ", -1)[1]);
    } catch (IOException _) {
      return 0; // The process has no free descriptor.
    }
  }

  /** Returns how many page faults of this process have read the disk; 0 on other systems. */
  public static long readMajorFaultCount() {
    if (!IS_LINUX) {
      return 0;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(JAVA_LONG, RUSAGE_LONG_COUNT);
      invoke(Libc.GETRUSAGE, RUSAGE_SELF, usage);
      return usage.getAtIndex(JAVA_LONG, RUSAGE_MAJOR_FAULT_INDEX);
    }
  }

  /**
   * Returns whether {@code path} is in tmpfs; false on other systems. The JDK's {@code FileStore}
   * gives the type of the first mount at a mount point, even if a later one hides it.
   */
  public static boolean isTmpfs(Path path) {
    if (!IS_LINUX) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment statistics = arena.allocate(JAVA_LONG, STATFS_LONG_COUNT);
      return invoke(Libc.STATFS, arena.allocateFrom(path.toString()), statistics) == 0
          && statistics.getAtIndex(JAVA_LONG, 0) == TMPFS_MAGIC;
    }
  }

  /** Asks for huge pages in a file mapping, which saves TLB misses in scans. */
  public static void adviseHugePages(MemorySegment mapping) {
    if (IS_LINUX) {
      invoke(Libc.MADVISE, mapping, mapping.byteSize(), MADV_HUGEPAGE);
    }
  }

  /** Makes a page fault in a file mapping read only its own page. */
  public static void adviseRandomAccess(MemorySegment mapping) {
    if (IS_LINUX) {
      invoke(Libc.MADVISE, mapping, mapping.byteSize(), MADV_RANDOM);
    }
  }

  /**
   * Allocates memory of unspecified content, in huge pages if it is large. {@link Arena#allocate}
   * would fill it with zeros first, which maps small pages and takes 1 ms per megabyte.
   */
  @SuppressWarnings("restricted") // The launcher passes --enable-native-access.
  public static MemorySegment allocateHugePages(Arena arena, long byteCount) {
    if (IS_LINUX && byteCount >= HUGE_PAGE_BYTES) {
      MemorySegment pointer = arena.allocate(ADDRESS);
      if (invoke(Libc.POSIX_MEMALIGN, pointer, HUGE_PAGE_BYTES, byteCount) == 0) {
        MemorySegment memory =
            pointer
                .get(ADDRESS, 0)
                .reinterpret(byteCount, arena, start -> invoke(Libc.FREE, start));
        adviseHugePages(memory);
        return memory;
      }
    }
    return arena.allocate(byteCount, CACHE_LINE_BYTES);
  }

  /**
   * Does as {@link #allocateHugePages}, and zeroes the memory in steps. {@link Arena#allocate} has
   * no safepoint, so a collection, and with it every thread, would wait for all its page faults.
   */
  public static MemorySegment allocateZeros(Arena arena, long byteCount) {
    MemorySegment memory = allocateHugePages(arena, byteCount);
    for (long offset = 0; offset < byteCount; offset += ZEROED_STEP_BYTES) {
      memory.asSlice(offset, Math.min(ZEROED_STEP_BYTES, byteCount - offset)).fill((byte) 0);
    }
    return memory;
  }

  /** Drops the clean pages of {@code file} from the page cache. */
  public static void evictFromPageCache(Path file) {
    runOnFile(
        file,
        O_RDONLY,
        descriptor -> invoke(Libc.POSIX_FADVISE, descriptor, 0L, 0L, POSIX_FADV_DONTNEED));
  }

  /**
   * Allocates {@code byteCount} bytes of the disk to {@code file}, whose size stays the same.
   * Returns false if that fails or the file system does not support it.
   */
  public static boolean allocateFile(Path file, long byteCount) {
    return runOnFile(
        file,
        O_WRONLY,
        descriptor -> invoke(Libc.FALLOCATE, descriptor, FALLOC_FL_KEEP_SIZE, 0L, byteCount));
  }

  /** Returns whether {@code action}, which takes the descriptor, has run and returned 0. */
  private static boolean runOnFile(Path file, int flags, IntUnaryOperator action) {
    if (IS_LINUX) {
      try (Arena arena = Arena.ofConfined()) {
        int descriptor = invoke(Libc.OPEN, arena.allocateFrom(file.toString()), flags);
        if (descriptor >= 0) {
          int result = action.applyAsInt(descriptor);
          invoke(Libc.CLOSE, descriptor);
          return result == 0;
        }
      }
    }
    return false;
  }

  /** Sets the nice value of one thread; Linux keeps one per thread. */
  static void setNiceValue(int threadId, int niceValue) {
    if (IS_LINUX) {
      invoke(Libc.SETPRIORITY, PRIO_PROCESS, threadId, niceValue);
    }
  }

  /**
   * Sets the time slice of the calling thread, which the threads that it starts do not inherit.
   * Linux ignores it before version 6.12.
   */
  static void setTimeSlice(long sliceNanos) {
    if (IS_LINUX && SYS_SCHED_SETATTR != 0) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
        long threadId = CURRENT_THREAD;
        if (invoke(Libc.SYSCALL, SYS_SCHED_GETATTR, threadId, attributes, SCHED_ATTR_BYTES, 0L)
            == 0) {
          attributes.set(JAVA_LONG, SCHED_FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
          attributes.set(JAVA_LONG, SCHED_RUNTIME_OFFSET, sliceNanos);
          invoke(Libc.SYSCALL, SYS_SCHED_SETATTR, threadId, attributes, 0L, 0L);
        }
      }
    }
  }

  /** Returns 0 if {@code function} has no result. */
  private static int invoke(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments) instanceof Integer result ? result : 0;
    } catch (Throwable cause) {
      throw new IllegalStateException("the native call %s failed".formatted(function), cause);
    }
  }
}
