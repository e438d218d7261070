package dev.coppice.cli.points;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.client.PointBatch;
import dev.coppice.gateway.message.PointJson;
import dev.coppice.payload.PayloadSelection;
import dev.coppice.protocol.message.Projection;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Option;

/**
 * The options and the output of commands that print points, as JSON Lines that {@code import}
 * reads.
 */
final class PointPrinter {
  @Option(names = "--no-vector", description = "Omit the vectors.")
  private boolean omitsVector;

  @Option(names = "--no-payload", description = "Omit the payloads.")
  private boolean omitsPayload;

  @Option(
      names = "--with-payload",
      paramLabel = "KEY",
      split = ",",
      description = "Print only these keys of the payloads.")
  private List<String> payloadKeys = List.of();

  Projection getProjection() {
    if (omitsPayload && !payloadKeys.isEmpty()) {
      throw new IllegalArgumentException("--no-payload and --with-payload exclude each other");
    }
    PayloadSelection selection =
        payloadKeys.isEmpty() ? PayloadSelection.ALL : PayloadSelection.of(payloadKeys);
    return new Projection(!omitsVector, omitsPayload ? null : selection);
  }

  void printPoints(PointBatch points, PrintWriter output) {
    Projection projection = getProjection();
    for (int row = 0; row < points.ids().length; row++) {
      output.append(new String(PointJson.encodePoint(points, row, projection), UTF_8)).append('\n');
    }
    output.flush();
  }
}
