package org.keelrow.check.record;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.MethodDescriptor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.KeelrowGrpc;

/** A record as gzipped lines of JSON: the format's number, then an entry a line. */
public final class RecordFile implements AutoCloseable {
  private static final String HEADER = "{\"format\":1}";
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();
  private static final JsonFormat.Printer PRINTER =
      JsonFormat.printer().omittingInsignificantWhitespace().preservingProtoFieldNames();

  private final Writer out;
  private final long began = System.nanoTime();
  private boolean closed;

  public RecordFile(Path file) throws IOException {
    out =
        new OutputStreamWriter(
            new GZIPOutputStream(Files.newOutputStream(file)), StandardCharsets.UTF_8);
    out.write(HEADER + "\n");
  }

  public long now() {
    return (System.nanoTime() - began) / 1000;
  }

  public void note(String kind, String text) {
    add(Entry.note(kind, now(), text));
  }

  public void add(Entry entry) {
    ObjectNode line = JSON.createObjectNode();
    line.put("call", entry.call()).put("sent", entry.sent()).put("answered", entry.answered());
    try {
      if (entry.query() != null) {
        line.putRawValue("query", new RawValue(PRINTER.print(entry.query())));
      }
      if (entry.answer() != null) {
        line.putRawValue("answer", new RawValue(PRINTER.print(entry.answer())));
      }
      write(line.put("text", entry.text()) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the record", e);
    }
  }

  private synchronized void write(String line) throws IOException {
    if (!closed) {
      out.write(line);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    out.close();
  }

  public static List<Entry> read(Path file) throws IOException {
    try (var in =
        new BufferedReader(
            new InputStreamReader(
                new GZIPInputStream(Files.newInputStream(file)), StandardCharsets.UTF_8))) {
      if (!HEADER.equals(in.readLine())) {
        throw new IOException("it is not a record of format 1");
      }
      List<Entry> entries = new ArrayList<>();
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        entries.add(entry(JSON.readTree(line)));
      }
      return entries;
    }
  }

  private static Entry entry(JsonNode line) throws IOException {
    String call = line.path("call").asText();
    Message query = null;
    Message answer = null;
    for (MethodDescriptor<?, ?> method : KeelrowGrpc.getServiceDescriptor().getMethods()) {
      if (call.equals(method.getBareMethodName())) {
        query = message(line.get("query"), method.getRequestMarshaller());
        answer = message(line.get("answer"), method.getResponseMarshaller());
      }
    }
    return new Entry(
        call,
        line.path("sent").asLong(),
        line.path("answered").asLong(),
        query,
        answer,
        line.path("text").asText());
  }

  private static @Nullable Message message(
      @Nullable JsonNode json, MethodDescriptor.Marshaller<?> type) throws IOException {
    if (json == null) {
      return null;
    }
    Object prototype = ((MethodDescriptor.PrototypeMarshaller<?>) type).getMessagePrototype();
    Message.Builder message = ((Message) requireNonNull(prototype)).newBuilderForType();
    JsonFormat.parser().merge(json.toString(), message);
    return message.build();
  }
}
