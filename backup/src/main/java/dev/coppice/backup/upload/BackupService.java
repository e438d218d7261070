package dev.coppice.backup.upload;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.backup.format.BackupIds;
import dev.coppice.backup.format.BackupStart;
import dev.coppice.backup.format.Repository;
import dev.coppice.backup.store.ObjectStore;
import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.BackupProgress;
import dev.coppice.protocol.message.LookupMessage.BackupRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.ShardBackup;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.server.lookup.ShardReader;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.replica.ReplicaSet;
import dev.coppice.server.runtime.NodeContext;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads the ID shards that this node leads, a few at a time. A caller repeats its request until
 * the reply has the result. The reply waits for that, or for the next tick.
 */
public final class BackupService {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupService.class);

  /** The upload of a caller that has stopped ends after this time. */
  private static final long POLL_TIMEOUT_NANOS = SECONDS.toNanos(30);

  /** The heap that the order of a snapshot's ids takes. */
  private static final int HEAP_BYTES_PER_ROW = 12;

  private static final long MAX_ROW_COUNT =
      Runtime.getRuntime().maxMemory() / 3 / HEAP_BYTES_PER_ROW;
  private static final BackupProgress QUEUED = new BackupProgress(0, null, "");

  private final NodeContext context;
  private final ReplicaSet replicas;
  private final ShardReader reader;
  private final ObjectStore.Opener opener;
  private final Map<Long, Job> jobsByUploadId = new LinkedHashMap<>();
  private final Deque<Request> queuedRequests = new ArrayDeque<>();
  private int runningJobCount;
  private long runningRowCount;

  public BackupService(
      NodeContext context, ReplicaSet replicas, ShardReader reader, ObjectStore.Opener opener) {
    this.context = context;
    context.getMemory().addGauge(() -> HEAP_BYTES_PER_ROW * runningRowCount);
    this.replicas = replicas;
    this.reader = reader;
    this.opener = opener;
  }

  public void handleRequest(BackupRequest message, Request request) {
    long groupId = Ids.getShardGroupId(message.shardIndex());
    Job job = jobsByUploadId.get(message.uploadId());
    Replica replica = replicas.find(groupId);
    if (job != null) {
      job.addPoll(request);
    } else if (!message.isLeaderUnreachable()
        && (replica == null || replica.getLeaderRole() == null)) {
      // Redirects the caller, and starts an election if one is due.
      replicas.handleLeaderRequest(groupId, request);
    } else {
      reader.acquireSnapshot(
          message.shardIndex(), request, snapshot -> tryStartJob(message, request, snapshot));
    }
  }

  public boolean hasRunningUpload() {
    return runningJobCount > 0;
  }

  /** Call it about twice a second. */
  public void tick() {
    while (!queuedRequests.isEmpty()) {
      queuedRequests.remove().reply(QUEUED);
    }
    jobsByUploadId.values().removeIf(Job::expireIfAbandoned);
    List.copyOf(jobsByUploadId.values()).forEach(Job::answerPolls);
  }

  private void tryStartJob(BackupRequest message, Request request, Snapshot snapshot) {
    long rowCount = snapshot.getRowCount();
    if (rowCount > MAX_ROW_COUNT) {
      snapshot.release();
      request.replyError(
          ErrorCode.TOO_LARGE,
          describeFailure(
              "the ID shard has %d points, but the heap allows the backup of %d; raise -Xmx"
                  .formatted(rowCount, MAX_ROW_COUNT)));
    } else if (jobsByUploadId.containsKey(message.uploadId())
        || runningJobCount == context.workers().getParallelism(Lane.BACKUP)
        || runningRowCount + rowCount > MAX_ROW_COUNT) {
      snapshot.release();
      queuedRequests.add(request);
    } else {
      var job = new Job(message, snapshot);
      jobsByUploadId.put(message.uploadId(), job);
      runningJobCount++;
      runningRowCount += rowCount;
      job.addPoll(request);
      job.submitStep();
    }
  }

  private String describeFailure(String reason) {
    return "node %s: %s".formatted(context.map().getAddress(context.nodeId()), reason);
  }

  /** The upload of one snapshot. It continues if the node loses the leadership or the replica. */
  private final class Job {
    private final BackupRequest message;
    private final Snapshot snapshot;
    private final long clusterId = context.map().getClusterId();
    private final long seed = context.scheduler().getRandom().nextLong();
    private final List<Request> polls = new ArrayList<>();
    private long lastPollNanos;
    private long stepCount;
    private @Nullable Message outcome;
    private volatile boolean isAbandoned;

    // Only the steps use these.
    private @Nullable ObjectStore store;
    private @Nullable ShardUpload upload;

    Job(BackupRequest message, Snapshot snapshot) {
      this.message = message;
      this.snapshot = snapshot;
    }

    void addPoll(Request request) {
      lastPollNanos = context.nanoTime();
      polls.add(request);
      if (outcome != null) {
        answerPolls();
      }
    }

    void answerPolls() {
      Message reply = outcome == null ? new BackupProgress(stepCount, null, "") : outcome;
      List<Request> answered = List.copyOf(polls);
      polls.clear();
      answered.forEach(request -> request.reply(reply));
    }

    boolean expireIfAbandoned() {
      isAbandoned = polls.isEmpty() && context.nanoTime() - lastPollNanos > POLL_TIMEOUT_NANOS;
      return isAbandoned;
    }

    void submitStep() {
      context.workers().submit(Lane.BACKUP, this::runStep, Runnable::run);
    }

    /** Runs on a worker, and returns what the owner thread does next. */
    private Runnable runStep() {
      Runnable end;
      try {
        ShardBackup result = isAbandoned ? null : openUpload().runStep();
        if (result == null && !isAbandoned) {
          return () -> {
            stepCount++;
            submitStep();
          };
        }
        end = () -> endJob(new BackupProgress(stepCount, result, ""));
      } catch (CorruptSegmentException e) {
        end =
            () -> {
              replicas.getScrubber().removeUsers(e.getFileId());
              failJob("a replica is damaged: " + e.getMessage());
            };
      } catch (IllegalArgumentException e) {
        String reason = String.valueOf(e.getMessage());
        end = () -> endJob(new ErrorReply(ErrorCode.INVALID_ARGUMENT, describeFailure(reason)));
      } catch (RuntimeException e) {
        // No content of the target, and no defect of its client, may stop the node.
        end = () -> failJob(e instanceof UncheckedIOException ? "" + e.getMessage() : e.toString());
      }
      if (store != null) {
        store.close();
      }
      upload = null;
      return end;
    }

    /**
     * The backup's first object shows that this node sees the caller's target, and that the caller
     * may write there itself. Without it, the node writes nothing.
     */
    private ShardUpload openUpload() {
      if (upload == null) {
        store = opener.openStore(message.target(), () -> isAbandoned);
        var repository = new Repository(store);
        BackupStart start = repository.readStart(message.backupId());
        if (start == null || start.clusterId() != clusterId) {
          throw new IllegalArgumentException(
              "it does not find the start of backup %s in its target=%s; the command and all nodes must share the target"
                  .formatted(BackupIds.formatId(message.backupId()), message.target()));
        }
        upload =
            new ShardUpload(
                repository,
                snapshot,
                message.backupId(),
                message.baseIndex(),
                new SplittableRandom(seed),
                4 * context.tuning().chunkBytes());
      }
      return upload;
    }

    private void failJob(String reason) {
      LOGGER.warn("The upload of an ID shard to a backup has failed: {}", reason);
      endJob(new BackupProgress(stepCount, null, describeFailure(reason)));
    }

    private void endJob(Message reply) {
      runningJobCount--;
      runningRowCount -= snapshot.getRowCount();
      snapshot.release();
      outcome = reply;
      answerPolls();
      if (!queuedRequests.isEmpty()) {
        queuedRequests.remove().reply(QUEUED);
      }
    }
  }
}
