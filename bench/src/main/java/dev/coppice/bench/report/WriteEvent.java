package dev.coppice.bench.report;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.coppice.bench.oracle.Write;
import dev.coppice.bench.oracle.WriteHistory;
import dev.coppice.bench.workload.Writes.Mutation;
import dev.coppice.bench.workload.WrittenIds;
import java.util.List;
import java.util.stream.Stream;

/** A sent write. The workload supplies its id and vector, which keeps a record small. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"phaseIndex", "sequence", "startNanos", "durationNanos", "outcome"})
public record WriteEvent(
    int phaseIndex, long sequence, long startNanos, long durationNanos, Write.Outcome outcome) {
  /** Returns the history in which {@code events} follow the base state of every written id. */
  public static WriteHistory createHistory(List<WriteEvent> events, WrittenIds writtenIds) {
    Stream<Write> initialStates =
        writtenIds
            .streamIds()
            .mapToObj(id -> Write.createInitialState(id, writtenIds.getBaseState(id).readVector()));
    return new WriteHistory(
        Stream.concat(initialStates, events.stream().map(event -> event.toWrite(writtenIds)))
            .parallel()
            .toList());
  }

  private Write toWrite(WrittenIds writtenIds) {
    Mutation mutation = writtenIds.getMutation(phaseIndex, sequence);
    return new Write(
        mutation.id(), mutation.readVector(), startNanos, startNanos + durationNanos, outcome);
  }
}
