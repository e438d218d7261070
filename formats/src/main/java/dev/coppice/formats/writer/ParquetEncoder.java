package dev.coppice.formats.writer;

import static dev.hardwood.metadata.RepetitionType.REQUIRED;

import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.payload.Payloads;
import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.RowWriter;
import dev.hardwood.writer.WriterConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes the columns id (uint64), vector (a list of float32) and payload (JSON text). */
final class ParquetEncoder implements PointEncoder {
  /** The library needs several times this much heap. */
  private static final long ROW_GROUP_BYTES = 32 << 20;

  private static final FileSchema SCHEMA =
      FileSchema.builder("points")
          .addColumn("id", PhysicalType.INT64, REQUIRED, LogicalType.intType(Long.SIZE, false))
          .list("vector", REQUIRED, element -> element.primitive(PhysicalType.FLOAT, REQUIRED))
          .addColumn(
              PayloadLayout.PAYLOAD_NAME, PhysicalType.BYTE_ARRAY, REQUIRED, LogicalType.string())
          .build();

  /** The library's own output replaces its file, and with it the owner and mode that it has got. */
  private static final class ChannelOutput implements OutputFile {
    private final FileChannel channel;
    private long position;

    ChannelOutput(Path path) throws IOException {
      channel = FileChannel.open(path, StandardOpenOption.WRITE);
    }

    @Override
    public void create() {}

    @Override
    public void write(ByteBuffer bytes) throws IOException {
      while (bytes.hasRemaining()) {
        position += channel.write(bytes);
      }
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }

    @Override
    public void discard() throws IOException {
      close();
    }
  }

  private final ParquetFileWriter file;
  private final RowWriter rows;

  ParquetEncoder(Path path) throws IOException {
    file =
        ParquetFileWriter.create(
            new ChannelOutput(path),
            SCHEMA,
            WriterConfig.builder().rowGroupBufferTargetBytes(ROW_GROUP_BYTES).build());
    rows = file.rowWriter();
  }

  @Override
  public void writePoint(long id, float[] vector, byte[] payload) throws IOException {
    rows.writeRow(
        row ->
            row.setLong("id", id)
                .setList(
                    "vector",
                    list -> {
                      for (float component : vector) {
                        list.addFloat(component);
                      }
                    })
                .setString(PayloadLayout.PAYLOAD_NAME, Payloads.toJson(payload)));
  }

  @Override
  public void finishFile() throws IOException {
    file.close();
  }

  @Override
  public void close() throws IOException {
    file.abort();
  }
}
