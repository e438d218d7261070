package dev.coppice.formats.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.hardwood.metadata.FileMetaData;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.commons.lang3.StringUtils;

/** Reads the types that Parquet lacks from the schema that Arrow's writers put into the footer. */
final class ArrowTypes {
  /** What Arrow's schema adds to the type of a leaf column. */
  enum LeafType {
    AS_STORED,
    /** A duration or a pandas period: an integer whose unit is only in Arrow's schema. */
    COUNT_OF_UNITS,
    /** A timestamp without a time zone, which the type INT96 cannot say. */
    LOCAL_TIMESTAMP
  }

  private static final int CONTINUATION_MARKER = -1;

  private ArrowTypes() {}

  /** Returns the type of each leaf column, by its index; none without a matching Arrow schema. */
  static List<LeafType> readLeafTypes(FileMetaData metadata, int columnCount) {
    String text = metadata.keyValueMetadata().get("ARROW:schema");
    if (text == null) {
      return List.of();
    }
    ByteBuffer bytes = ByteBuffer.wrap(Base64.getMimeDecoder().decode(text)).order(LITTLE_ENDIAN);
    // The message follows its length, and since Arrow 0.15 a marker before that.
    bytes.position(bytes.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    var schema = (Schema) Message.getRootAsMessage(bytes).header(new Schema());
    var types = new ArrayList<LeafType>();
    for (int index = 0; index < schema.fieldsLength(); index++) {
      addLeafTypes(schema.fields(index), types);
    }
    return types.size() == columnCount ? types : List.of();
  }

  private static void addLeafTypes(Field field, List<LeafType> types) {
    if (field.childrenLength() > 0) {
      for (int index = 0; index < field.childrenLength(); index++) {
        addLeafTypes(field.children(index), types);
      }
    } else if (field.typeType() == Type.Duration || isPandasPeriod(field)) {
      types.add(LeafType.COUNT_OF_UNITS);
    } else if (field.typeType() == Type.Timestamp
        && StringUtils.isEmpty(((Timestamp) field.type(new Timestamp())).timezone())) {
      types.add(LeafType.LOCAL_TIMESTAMP);
    } else {
      types.add(LeafType.AS_STORED);
    }
  }

  private static boolean isPandasPeriod(Field field) {
    return IntStream.range(0, field.customMetadataLength())
        .mapToObj(field::customMetadata)
        .anyMatch(
            entry ->
                "ARROW:extension:name".equals(entry.key())
                    && "pandas.period".equals(entry.value()));
  }
}
