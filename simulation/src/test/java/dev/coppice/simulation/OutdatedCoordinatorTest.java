package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.message.AdminMessage.ApprovedRecoverRequest;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.status.PlanApproval;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stub refuses an approved plan with the error of release 0.7.0. */
final class OutdatedCoordinatorTest {
  private static final String STUB_ADDRESS = "a1:1";

  @Test
  void errorNamesTheReleaseAndTheRemedy() {
    var cluster = new ManualCluster(1);
    var server = cluster.foundCluster(List.of("a0:1"), 1).getFirst();
    var refusal =
        new ErrorReply(
            ErrorCode.INVALID_ARGUMENT, "tag=0x149c9742 is not a message that this release knows");
    var transport = cluster.network.createTransport(STUB_ADDRESS, cluster.clientProcess, Role.NODE);
    var stub = new Rpc(cluster.clientProcess, transport, STUB_ADDRESS);
    stub.setRequestHandler(
        request -> {
          if (request.getMessage() instanceof ApprovedRecoverRequest) {
            request.reply(refusal);
          } else {
            stub.call(server.address, request.getMessage(), SECONDS.toNanos(2), request::reply);
          }
        });
    ClientCore client = cluster.connect(List.of(STUB_ADDRESS));
    var options = new RecoveryOptions(false, false, false, new PlanApproval("", List.of()));

    String error =
        cluster.await(
            () ->
                client.recoverGroups(options, _ -> {}).handle((_, cause) -> String.valueOf(cause)));

    assertThat(error).contains("a1:1 runs an earlier release", "Restart every present node");
  }
}
