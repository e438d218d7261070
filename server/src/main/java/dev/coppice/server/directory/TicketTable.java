package dev.coppice.server.directory;

import dev.coppice.server.message.MembershipMessage.TicketReply;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;

/** The last stop ticket of each node. */
final class TicketTable {
  /** {@code runId} is that of the run which redeems the ticket, if {@code isRedeemed}. */
  record Ticket(long nodeId, long ticketId, boolean isRedeemed, long runId) {}

  private final Long2ObjectMap<Ticket> ticketsByNodeId = new Long2ObjectLinkedOpenHashMap<>();

  void restoreTickets(List<Ticket> tickets) {
    tickets.forEach(ticket -> ticketsByNodeId.put(ticket.nodeId(), ticket));
  }

  List<Ticket> getTickets() {
    return List.copyOf(ticketsByNodeId.values());
  }

  /** Issues a ticket or redeems one. A run may repeat its own redemption. */
  TicketReply applyChange(Ticket changed) {
    Ticket stored = ticketsByNodeId.get(changed.nodeId());
    boolean isAccepted =
        !changed.isRedeemed()
            || changed.equals(stored)
            || (stored != null && !stored.isRedeemed() && stored.ticketId() == changed.ticketId());
    if (isAccepted) {
      ticketsByNodeId.put(changed.nodeId(), changed);
    }
    return new TicketReply(isAccepted ? changed.ticketId() : 0);
  }

  void removeTicket(long nodeId) {
    ticketsByNodeId.remove(nodeId);
  }
}
