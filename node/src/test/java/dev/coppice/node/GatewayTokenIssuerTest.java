package dev.coppice.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.order.HttpTokenIssuer;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

final class GatewayTokenIssuerTest {
  @Test
  void stoppedOwnerThreadLeavesTheRefusalToTheWrite() {
    NodeContext context = new CellFixture().context;
    var issuer =
        new GatewayTokenIssuer(
            new HttpTokenIssuer(
                context.nodeId(),
                context.rpc(),
                context.map(),
                context.caller(),
                context.caches().recentWrites()),
            _ -> {
              throw new RejectedExecutionException("the event loop is closed");
            });
    long[] ids = {1};

    assertThat(issuer.refreshShardTokens(context.getSettings().getDefaultCollection(), ids))
        .isCompleted();
    assertThat(
            issuer.resolveToken(
                new HttpToken(context.nodeId() + 1, 1, 1),
                CollectionSpec.DEFAULT_NAME,
                context.getSettings().getDefaultCollection(),
                ids))
        .isCompletedWithValue(HttpToken.Resolution.UNKNOWN);
  }
}
