package dev.coppice.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.protocol.cluster.ClusterSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The process of one node of a {@link LocalCluster}. Thread-safe. */
public final class LocalNode {
  private static final String LAUNCHER_PROPERTY = "coppice.launcher";
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final int LOG_TAIL_BYTES = 3000;

  private final LocalClusterOptions options;
  private final int index;
  private final boolean isDetached;
  private final Path dataDirectory;
  private final Path logFile;

  /** The last process that was started, possibly by another program; 0 if there is none. */
  private long pid;

  /** The same process, if this object started it. */
  private @Nullable Process child;

  private @Nullable Path hostsFile;

  LocalNode(
      Path clusterDirectory, LocalClusterOptions options, int index, boolean isDetached, long pid) {
    this.options = options;
    this.index = index;
    this.isDetached = isDetached;
    this.pid = pid;
    dataDirectory = clusterDirectory.resolve("node-" + index);
    logFile = clusterDirectory.resolve("node-" + index + ".log");
  }

  public String getAddress() {
    return options.getAddress(index);
  }

  public String getHttpUrl() {
    return options.getHttpUrl(index);
  }

  public Path getDataDirectory() {
    return dataDirectory;
  }

  public Path getLogFile() {
    return logFile;
  }

  public synchronized long getPid() {
    return pid;
  }

  /** Returns whether the process exists, paused or not. */
  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Sends SIGKILL and waits until the process has exited. */
  public void kill() throws IOException, InterruptedException {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    if (!Polling.waitUntil(() -> !isRunning(), EXIT_TIMEOUT)) {
      throw new IOException("node %d (pid=%d) did not exit on SIGKILL".formatted(index, getPid()));
    }
  }

  /** Lets the node transfer its leaderships and exit, and kills it if that takes too long. */
  public void stop() throws IOException, InterruptedException {
    requestStop();
    awaitStop();
  }

  /** Sends SIGSTOP. */
  public void pause() throws IOException, InterruptedException {
    runOnProcess("kill -s STOP");
  }

  /**
   * Waits until {@link #pause} has stopped every thread. One that is in a system call, such as a
   * rename, finishes it first. Only Linux shows that.
   */
  public void awaitPause() throws IOException, InterruptedException {
    Path threads = Path.of("/proc", String.valueOf(getPid()), "task");
    if (!Polling.waitUntil(() -> areAllStopped(threads), EXIT_TIMEOUT)) {
      throw new IOException("node %d (pid=%d) did not stop on SIGSTOP".formatted(index, getPid()));
    }
  }

  private static boolean areAllStopped(Path threadsDirectory) {
    try (Stream<Path> threads = Files.list(threadsDirectory)) {
      for (Path thread : threads.toList()) {
        if (!Files.readString(thread.resolve("status"), ISO_8859_1).contains("State:\tT")) {
          return false;
        }
      }
      return true;
    } catch (IOException | UncheckedIOException _) {
      // Either a thread has exited, or the whole process.
      return !Files.exists(threadsDirectory);
    }
  }

  /** Sends SIGCONT. */
  public void resume() throws IOException, InterruptedException {
    runOnProcess("kill -s CONT");
  }

  /**
   * Makes every write of the running process to a file fail, its log included, or ends that. The
   * file size limit does this without privileges.
   */
  public void setDiskFull(boolean isFull) throws IOException, InterruptedException {
    runOnProcess(isFull ? "prlimit --fsize=0: --pid" : "prlimit --fsize=unlimited: --pid");
  }

  /** Makes processes that start later resolve host names with {@code file} alone. */
  public synchronized void setHostsFile(Path file) {
    hostsFile = file.toAbsolutePath();
  }

  /** Returns the last lines of the log. */
  public String readLogTail() throws IOException {
    long skippedBytes = Math.max(0, Files.size(logFile) - LOG_TAIL_BYTES);
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(skippedBytes);
      String tail = new String(input.readNBytes(LOG_TAIL_BYTES), UTF_8);
      return tail.substring(skippedBytes == 0 ? 0 : tail.indexOf('\n') + 1).stripTrailing();
    }
  }

  void requestStop() throws IOException, InterruptedException {
    findProcess().ifPresent(ProcessHandle::destroy);
    // A paused process handles SIGTERM only after SIGCONT.
    resume();
  }

  void awaitStop() throws IOException, InterruptedException {
    if (!Polling.waitUntil(() -> !isRunning(), EXIT_TIMEOUT)) {
      kill();
    }
  }

  /** Throws unless both ports are free, or become free as a killed process releases them. */
  void checkPortsAreFree() throws IOException, InterruptedException {
    for (int port : List.of(options.getPort(index), options.getPort(index) + 1)) {
      if (!Polling.waitUntil(() -> Ports.isFree(port), PORT_RELEASE_TIMEOUT)) {
        throw new IOException(
            "port %d of node %d is in use; free it, or choose another --base-port"
                .formatted(port, index));
      }
    }
  }

  synchronized void spawnProcess() throws IOException {
    var builder = new ProcessBuilder(createCommand());
    if (hostsFile != null) {
      String option = " \"-Djdk.net.hosts.file=%s\"".formatted(hostsFile);
      builder.environment().merge("JDK_JAVA_OPTIONS", option, String::concat);
    }
    child =
        builder
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    child.getOutputStream().close();
    pid = child.pid();
  }

  /**
   * Returns the running process. A recorded pid counts only while its command line names this
   * node's directory, which excludes recycled pids and zombies.
   */
  private synchronized Optional<ProcessHandle> findProcess() {
    if (child != null) {
      return child.isAlive() ? Optional.of(child.toHandle()) : Optional.empty();
    }
    String arguments = " " + String.join(" ", getIdentifyingArguments()) + " ";
    return pid == 0
        ? Optional.empty()
        : ProcessHandle.of(pid)
            .filter(process -> process.info().commandLine().orElse("").contains(arguments));
  }

  private List<String> getIdentifyingArguments() {
    return List.of(
        "node",
        "--data-dir",
        dataDirectory.toString(),
        "--listen",
        options.getListenAddress(index));
  }

  /** Each program in the command replaces itself with the next, so the pid is that of the JVM. */
  private List<String> createCommand() throws IOException {
    String launcher = System.getProperty(LAUNCHER_PROPERTY);
    if (launcher == null) {
      throw new IOException(
          "the system property %s is not set; run bin/coppice".formatted(LAUNCHER_PROPERTY));
    }
    var command = new ArrayList<String>();
    if (isDetached) {
      command.add("setsid");
    }
    if (options.coresPerNode() > 0) {
      String cores = Cores.assignCores(Cores.readAllowedList(), options, index);
      command.addAll(List.of("taskset", "--cpu-list", cores));
    }
    command.add(launcher);
    command.addAll(getIdentifyingArguments());
    if (options.coresPerNode() == 0) {
      command.add(
          "--cpu-capacity="
              + (double) Runtime.getRuntime().availableProcessors() / options.nodeCount());
    }
    ClusterSettings settings = options.settings();
    command.add("--advertise=" + getAddress());
    command.add("--seeds=" + String.join(",", options.getSeeds()));
    command.add("--dimension=" + settings.dimension());
    command.add("--max-cell-size=" + settings.maxCellSize());
    command.add("--id-shards=" + settings.shardCount());
    if (!settings.isBalancerEnabled()) {
      command.add("--no-balancer");
    }
    if (options.credentialsDirectory() != null) {
      command.add("--credentials=" + options.credentialsDirectory());
    }
    if (options.isChurnEnabled()) {
      command.add("--churn");
    }
    return command;
  }

  /** Runs a shell command with the pid as its last argument, unless the process has exited. */
  private void runOnProcess(String command) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isEmpty()) {
      return;
    }
    // The shell's built-in kill exists even where the procps package does not.
    int exitCode =
        new ProcessBuilder("sh", "-c", command + " " + process.get().pid())
            .redirectError(Redirect.DISCARD)
            .start()
            .waitFor();
    if (exitCode != 0 && isRunning()) {
      throw new IOException(
          "'%s %d' failed with exit code %d".formatted(command, getPid(), exitCode));
    }
  }
}
