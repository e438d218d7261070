package dev.coppice.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.gateway.cluster.WriteTokens;
import dev.coppice.gateway.message.BinaryFormat;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP/1.1 client on a plain socket, which can also send partial and invalid requests. */
final class TestConnection implements AutoCloseable {
  record Reply(int status, Map<String, String> headers, byte[] body) {
    String getText() {
      return new String(body, UTF_8);
    }

    JsonNode getJson() {
      return JsonMapper.shared().readTree(body);
    }

    String getLocation() {
      return headers.get("location");
    }

    String getErrorCode() {
      return getJson().at("/error/code").asString();
    }

    String getErrorMessage() {
      return getJson().at("/error/message").asString();
    }
  }

  private final Socket socket;
  private final InputStream input;

  TestConnection(HttpServer server) throws IOException {
    this(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
  }

  TestConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(30_000);
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Returns the request line and headers. {@code target} is a method and a path. */
  static String formatHead(String target, long contentLength, String... headers) {
    var head = new StringBuilder(target + " HTTP/1.1\r\nContent-Length: " + contentLength + "\r\n");
    for (String header : headers) {
      head.append(header).append("\r\n");
    }
    return head + "\r\n";
  }

  static String formatRequest(String target, String body, String... headers) {
    return formatHead(target, body.getBytes(UTF_8).length, headers) + body;
  }

  /** Sends a request, and follows its redirects. */
  Reply call(String target, String body, String... headers) throws IOException {
    return followRedirects(target, body.getBytes(UTF_8), headers);
  }

  Reply callBinary(String target, byte[] body) throws IOException {
    return followRedirects(target, body, "Content-Type: " + BinaryFormat.MEDIA_TYPE);
  }

  /** Sends a request, and follows no redirect. */
  Reply callOnce(String target, String body, String... headers) throws IOException {
    send(formatRequest(target, body, headers));
    return readReply();
  }

  /** Returns a header with a current write token. */
  String fetchTokenHeader() throws IOException {
    return WriteTokens.HEADER + ": " + call("GET /healthz", "").headers().get(WriteTokens.HEADER);
  }

  private Reply followRedirects(String target, byte[] body, String... headers) throws IOException {
    for (String query = ""; ; ) {
      send(formatHead(target + query, body.length, headers));
      socket.getOutputStream().write(body);
      Reply reply = readReply();
      if (reply.status() != 307) {
        return reply;
      }
      query = reply.getLocation();
    }
  }

  void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  void closeOutput() throws IOException {
    socket.shutdownOutput();
  }

  Reply readReply() throws IOException {
    Reply head = readHead();
    int length = Integer.parseInt(head.headers().getOrDefault("content-length", "0"));
    return new Reply(head.status(), head.headers(), input.readNBytes(length));
  }

  Reply readHead() throws IOException {
    int status = Integer.parseInt(readLine().split(" ", 3)[1]);
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] nameAndValue = line.split(": ", 2);
      headers.put(nameAndValue[0], nameAndValue[1]);
    }
    return new Reply(status, headers, new byte[0]);
  }

  /** Blocks until the server sends a byte or closes the connection. */
  boolean isClosedByServer() throws IOException {
    return input.read() < 0;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int character = input.read(); character != '\n'; character = input.read()) {
      if (character < 0) {
        throw new EOFException("the server closed the connection");
      }
      line.append((char) character);
    }
    return line.toString().strip();
  }
}
