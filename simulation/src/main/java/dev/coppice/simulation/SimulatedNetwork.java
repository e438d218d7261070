package dev.coppice.simulation;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.codec.MessageCodec;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.message.NodeMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries encoded messages with delay, loss and reordering. It never duplicates one. */
final class SimulatedNetwork {
  private static final MessageCodec CODEC =
      MessageCodec.of(List.of(ClientMessage.class, NodeMessage.class));

  /** Drops the messages from any of {@code sources} to any of {@code destinations}. */
  record Partition(List<String> sources, List<String> destinations) {}

  private final EventQueue events;
  private final Map<String, Endpoint> endpoints = new LinkedHashMap<>();
  private final List<Partition> partitions = new ArrayList<>();
  private double faultProbability;

  SimulatedNetwork(EventQueue events) {
    this.events = events;
  }

  /** Sets the probability that a message is lost, which is also that of a long delay. */
  void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  void addPartition(Partition partition, long durationNanos) {
    partitions.add(partition);
    events.schedule(durationNanos, () -> partitions.remove(partition));
  }

  List<String> getAddresses() {
    return List.copyOf(endpoints.keySet());
  }

  /** Binds {@code process} to {@code address}; the peer of its connections sees {@code role}. */
  Transport createTransport(String address, SimulatedProcess process, Role role) {
    var endpoint = new Endpoint(address, process, role);
    endpoints.put(address, endpoint);
    return endpoint;
  }

  /** Reports a disconnect to each process that has a connection to {@code address}. */
  void closeConnections(String address) {
    for (Endpoint endpoint : endpoints.values()) {
      OutboundConnection connection = endpoint.connections.get(address);
      if (connection != null) {
        connection.reportDisconnect();
      }
    }
  }

  private void transmit(String source, String destination, Runnable onArrival) {
    for (Partition partition : partitions) {
      if (partition.sources().contains(source) && partition.destinations().contains(destination)) {
        return;
      }
    }
    double sample = events.getRandom().nextDouble();
    if (sample >= faultProbability) {
      boolean isDelayed = sample < 2 * faultProbability;
      events.schedule(events.drawDuration(0.1, isDelayed ? 3000 : 3), onArrival);
    }
  }

  private final class Endpoint implements Transport {
    final String address;
    final SimulatedProcess process;
    final Role role;
    final Map<String, OutboundConnection> connections = new LinkedHashMap<>();
    @Nullable Listener listener;

    Endpoint(String address, SimulatedProcess process, Role role) {
      this.address = address;
      this.process = process;
      this.role = role;
    }

    @Override
    public void setListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public Connection getConnection(String peerAddress) {
      return connections.computeIfAbsent(
          peerAddress, _ -> new OutboundConnection(this, peerAddress));
    }

    void receive(Connection connection, byte[] frame) {
      process.execute(() -> requireNonNull(listener).onEnvelope(connection, CODEC.decode(frame)));
    }
  }

  private final class OutboundConnection implements Connection {
    final Endpoint owner;
    final String peerAddress;

    OutboundConnection(Endpoint owner, String peerAddress) {
      this.owner = owner;
      this.peerAddress = peerAddress;
    }

    @Override
    public void send(Envelope envelope) {
      if (!owner.process.isAlive()) {
        return;
      }
      byte[] frame = CODEC.encode(envelope);
      transmit(
          owner.address,
          peerAddress,
          () -> {
            Endpoint peer = endpoints.get(peerAddress);
            if (peer != null && peer.process.isAlive()) {
              peer.receive(new InboundConnection(peer, this), frame);
            } else {
              reportDisconnect();
            }
          });
    }

    @Override
    public Role getRole() {
      return Role.NODE;
    }

    void reportDisconnect() {
      Runnable report = () -> requireNonNull(owner.listener).onDisconnect(this, null);
      transmit(peerAddress, owner.address, () -> owner.process.execute(report));
    }
  }

  private final class InboundConnection implements Connection {
    private final Endpoint owner;
    private final OutboundConnection remoteEnd;

    InboundConnection(Endpoint owner, OutboundConnection remoteEnd) {
      this.owner = owner;
      this.remoteEnd = remoteEnd;
    }

    @Override
    public void send(Envelope envelope) {
      if (!owner.process.isAlive()) {
        return;
      }
      byte[] frame = CODEC.encode(envelope);
      Endpoint peer = remoteEnd.owner;
      transmit(owner.address, peer.address, () -> peer.receive(remoteEnd, frame));
    }

    @Override
    public Role getRole() {
      return remoteEnd.owner.role;
    }
  }
}
