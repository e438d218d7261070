package dev.coppice.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.Extensible;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Exchanges values between the declarations of an earlier and a later release. */
class SchemaEvolutionTest {
  sealed interface Earlier extends Message {
    record Item(int count) implements Earlier {}

    record Batch(List<Earlier> items, long checksum) implements Earlier {}

    record Delete(long id) implements Earlier {}
  }

  sealed interface Later extends Message {
    record Item(int count, @Added long weight, @Added float[] vector, @Added @Nullable Note note)
        implements Later {}

    record Batch(List<Later> items, long checksum) implements Later {}

    record Delete(long id, @Added boolean isConditional) implements Later, Extensible {
      @Override
      public boolean isExtended() {
        return isConditional;
      }
    }

    @Added
    record Note(String text, List<Later> items) implements Later {}
  }

  private static final MessageCodec EARLIER = MessageCodec.of(List.of(Earlier.class));
  private static final MessageCodec LATER = MessageCodec.of(List.of(Later.class));
  private static final Later.Item DEFAULT_ITEM = new Later.Item(1, 0, new float[0], null);
  private static final Later.Note NOTE = new Later.Note("text", List.of(DEFAULT_ITEM));

  /** The vector makes the output buffer grow while a size is pending. */
  private static final Later BATCH =
      new Later.Batch(List.of(new Later.Item(2, 5, new float[5000], NOTE), NOTE, DEFAULT_ITEM), 9);

  private static Message transmit(Message message, MessageCodec writer, MessageCodec reader) {
    return reader.decode(writer.encode(new Envelope(1, false, 0, 0, message))).message();
  }

  @Test
  void laterReleaseReadsItsOwnAndEarlierMessages() {
    assertThat(transmit(BATCH, LATER, LATER)).usingRecursiveComparison().isEqualTo(BATCH);
    assertThat(transmit(new Earlier.Item(1), EARLIER, LATER))
        .usingRecursiveComparison()
        .isEqualTo(DEFAULT_ITEM);
  }

  @Test
  void earlierReleaseSkipsAddedComponentsAndListElements() {
    assertThat(transmit(BATCH, LATER, EARLIER))
        .isEqualTo(new Earlier.Batch(List.of(new Earlier.Item(2), new Earlier.Item(1)), 9));
  }

  @Test
  void earlierReleaseRefusesARequestOnlyWhileItIsExtended() {
    assertThat(transmit(new Later.Delete(1, false), LATER, EARLIER))
        .isEqualTo(new Earlier.Delete(1));
    var extended = new Later.Delete(1, true);
    assertThat(transmit(extended, LATER, EARLIER)).isInstanceOf(UnsupportedMessage.class);
    assertThat(transmit(extended, LATER, LATER)).isEqualTo(extended);
  }

  @Test
  void addedMessageIsUnsupportedInsteadOfMalformed() {
    assertThat(transmit(NOTE, LATER, EARLIER)).isInstanceOf(UnsupportedMessage.class);
  }

  @Test
  void earlierReleaseReadsAStoredRecordUnlessItWouldLoseAValue() {
    var writer = RecordCodec.of(Later.class);
    var reader = RecordCodec.of(Earlier.class);
    assertThat(reader.decode(writer.encode(DEFAULT_ITEM))).isEqualTo(new Earlier.Item(1));
    for (Later value :
        List.of(new Later.Item(1, 5, new float[0], null), new Later.Batch(List.of(NOTE), 0))) {
      assertThatThrownBy(() -> reader.decode(writer.encode(value)))
          .isInstanceOf(MalformedDataException.class)
          .hasMessageContaining("release");
    }
  }
}
