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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Carries encoded messages with delay, loss and reordering. It never duplicates one. */
final class SimulatedNetwork {
  static final MessageCodec CODEC =
      MessageCodec.of(List.of(ClientMessage.class, NodeMessage.class));

  private static final DurationRange LATENCY = new DurationRange(0.1, 3);

  /** A fault of the network. */
  interface Rule {
    long DROP = -1;

    /**
     * Returns the extra delay of a message, or {@link #DROP}.
     *
     * @param type the simple name of the message's class, or the empty string for a disconnect
     */
    long getDelayNanos(String source, String destination, String type);
  }

  /** Sees each message before the rules do. */
  interface SendListener {
    void onSend(String source, String destination, Envelope envelope);
  }

  private final EventQueue events;
  private final Map<String, Endpoint> endpoints = new LinkedHashMap<>();
  private final List<Rule> rules = new ArrayList<>();
  private final Set<String> messageTypes = new LinkedHashSet<>();

  private SendListener sendListener = (_, _, _) -> {};

  SimulatedNetwork(EventQueue events) {
    this.events = events;
  }

  void setSendListener(SendListener sendListener) {
    this.sendListener = sendListener;
  }

  void addRule(Rule rule, long durationNanos) {
    rules.add(rule);
    events.schedule(durationNanos, () -> rules.remove(rule));
  }

  List<String> getAddresses() {
    return List.copyOf(endpoints.keySet());
  }

  /** Returns the types of the messages that have been sent so far. */
  List<String> getMessageTypes() {
    return List.copyOf(messageTypes);
  }

  /** Binds {@code process} to {@code address}; the peer of its connections sees {@code role}. */
  Transport createTransport(String address, SimulatedProcess process, Role role) {
    return createTransport(address, process, role, UnaryOperator.identity());
  }

  /** As the other overload, but each connection leads to the result of {@code resolver}. */
  Transport createTransport(
      String address, SimulatedProcess process, Role role, UnaryOperator<String> resolver) {
    var endpoint = new Endpoint(address, process, role, resolver);
    endpoints.put(address, endpoint);
    return endpoint;
  }

  /** Returns the transport of a further event loop of the node at {@code address}. */
  Transport createSibling(String address, SimulatedProcess loop) {
    Endpoint owner = requireNonNull(endpoints.get(address));
    owner.siblings.add(new Endpoint(address, loop, owner.role, owner.resolver));
    return owner.siblings.getLast();
  }

  /** Reports a disconnect to each process that has a connection to {@code address}. */
  void closeConnections(String address) {
    for (Endpoint endpoint : endpoints.values()) {
      endpoint.closeConnections(address);
    }
  }

  private void send(
      Endpoint source, String destination, Envelope envelope, Consumer<byte[]> onArrival) {
    if (source.process.isAlive()) {
      String type = envelope.message().getClass().getSimpleName();
      messageTypes.add(type);
      sendListener.onSend(source.address, destination, envelope);
      byte[] frame = CODEC.encode(envelope);
      transmit(source.address, destination, type, () -> onArrival.accept(frame));
    }
  }

  private void transmit(String source, String destination, String type, Runnable onArrival) {
    long delayNanos = 0;
    for (Rule rule : rules) {
      long ruleDelayNanos = rule.getDelayNanos(source, destination, type);
      if (ruleDelayNanos == Rule.DROP) {
        return;
      }
      delayNanos = Math.max(delayNanos, ruleDelayNanos);
    }
    events.schedule(delayNanos + events.drawNanos(LATENCY), onArrival);
  }

  private final class Endpoint implements Transport {
    final String address;
    final SimulatedProcess process;
    final Role role;
    final UnaryOperator<String> resolver;
    final Map<String, OutboundConnection> connections = new LinkedHashMap<>();
    final List<Endpoint> siblings = new ArrayList<>();
    @Nullable Listener listener;

    Endpoint(String address, SimulatedProcess process, Role role, UnaryOperator<String> resolver) {
      this.address = address;
      this.process = process;
      this.role = role;
      this.resolver = resolver;
    }

    @Override
    public void setListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public Connection getConnection(String peerAddress) {
      return connections.computeIfAbsent(
          peerAddress, _ -> new OutboundConnection(this, resolver.apply(peerAddress)));
    }

    void closeConnections(String peerAddress) {
      for (OutboundConnection connection : connections.values()) {
        if (connection.peerAddress.equals(peerAddress)) {
          connection.reportDisconnect();
        }
      }
      siblings.forEach(sibling -> sibling.closeConnections(peerAddress));
    }

    /** Returns the endpoint that reads the connections from {@code source}. */
    Endpoint findReader(Endpoint source) {
      return siblings.isEmpty()
          ? this
          : siblings.get(Math.floorMod(source.address.hashCode(), siblings.size()));
    }

    void receive(Connection connection, byte[] frame) {
      process.deliver(() -> requireNonNull(listener).onEnvelope(connection, CODEC.decode(frame)));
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
      SimulatedNetwork.this.send(
          owner,
          peerAddress,
          envelope,
          frame -> {
            Endpoint peer = endpoints.get(peerAddress);
            if (peer != null && peer.process.isAlive()) {
              Endpoint reader = peer.findReader(owner);
              reader.receive(new InboundConnection(reader, this), frame);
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
      transmit(peerAddress, owner.address, "", () -> owner.process.deliver(report));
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
      Endpoint peer = remoteEnd.owner;
      SimulatedNetwork.this.send(
          owner, peer.address, envelope, frame -> peer.receive(remoteEnd, frame));
    }

    @Override
    public Role getRole() {
      return remoteEnd.owner.role;
    }
  }
}
