package dev.coppice.client;

import dev.coppice.geometry.TreeNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads the routing tree of a running cluster, which the client's API does not expose. */
public final class TreeReader {
  private TreeReader() {}

  public static List<TreeNode> readNodes(CoppiceClient client) {
    client.submitAdmin(AdminSender::syncMap).join();
    return client
        .submitAdmin(admin -> CompletableFuture.completedFuture(admin.getTreeNodes()))
        .join();
  }
}
