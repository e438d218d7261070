package dev.coppice.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.bench.data.Points;
import dev.coppice.bench.data.Rows;
import dev.coppice.bench.oracle.Write.Outcome;
import dev.coppice.geometry.Distance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OracleTest {
  /** Id i is at position i on a line, and the query is at 0 during the times 100 to 200. */
  private static final Points LINE =
      Points.createWithRowIds(new Rows(1, 10, row -> new float[] {(float) row}));

  @ParameterizedTest
  @CsvSource({
    "0:0 1:1 2:2, right",
    "0:0 1:1 3:3, id=2 at squared_distance=4.0 is missing",
    "0:0 1:1, is missing",
    "0:0 1:1 2:2 3:3, 4 ids",
    "0:0 1:1 1:1, duplicate",
    "0:0 2:2 1:1, out of order",
    "0:0 77:1 1:1, out of order",
    "0:0 1:1 77:1.5, is not a point",
    "0:0 1:1 2:1.5, is not a point",
    "0:0 1:1 2:NaN, id=2",
    "0:0 1:1 -1:2, id=2 at squared_distance=4.0 is missing"
  })
  void checksAnswerWithoutWrites(String neighbors, String expected) {
    assertThat(checkAnswer(neighbors, "")).contains(expected);
  }

  /** A write to id 1 is position:start:end:outcome, where the position X is a delete. */
  @ParameterizedTest
  @CsvSource({
    "X:10:20:ACKNOWLEDGED, 0:0 2:2 3:3, right",
    "X:10:20:ACKNOWLEDGED, 0:0 1:1 2:2, not a possible state",
    "X:90:110:ACKNOWLEDGED, 0:0 1:1 2:2, right",
    "X:190:210:ACKNOWLEDGED, 0:0 2:2 3:3, right",
    "X:201:210:ACKNOWLEDGED, 0:0 2:2 3:3, id=1 is missing",
    "X:10:20:REFUSED, 0:0 2:2 3:3, id=1 is missing",
    "X:10:20:UNKNOWN, 0:0 2:2 3:3, right",
    "X:10:20:UNKNOWN, 0:0 1:1 2:2, right",
    "X:10:20:UNKNOWN 0.5:30:40:ACKNOWLEDGED, 0:0 2:2 3:3, id=1 is missing",
    "X:10:35:ACKNOWLEDGED 0.5:30:40:ACKNOWLEDGED, 0:0 2:2 3:3, right",
    "0.5:10:20:ACKNOWLEDGED, 0:0 1:1 2:2, not a possible state",
    "0.5:10:20:REFUSED, 0:0 1:0.5 2:2, not a possible state",
    "0.5:150:160:ACKNOWLEDGED, 0:0 1:0.5 2:2, right",
    "0.5:150:160:ACKNOWLEDGED, 0:0 1:0.5 1:1, duplicate",
    "0.5:150:160:ACKNOWLEDGED, 0:0 2:2 3:3, id=1 is missing",
    "3:150:160:ACKNOWLEDGED, 0:0 2:2 3:3, id=1 is missing",
    "9:150:160:ACKNOWLEDGED, 0:0 2:2 3:3, right"
  })
  void checksAnswerUnderWrites(String writes, String neighbors, String expected) {
    assertThat(checkAnswer(neighbors, writes)).contains(expected);
  }

  @Test
  void treatsIdAsAbsentBeforeItsFirstWrite() {
    float[] vector = {1};
    var history = new WriteHistory(List.of(new Write(5, vector, 10, 20, Outcome.ACKNOWLEDGED)));
    var answers =
        List.of(
            new Answer(vector, 3, 15, 16, new long[0], new double[0]),
            new Answer(vector, 3, 21, 22, new long[0], new double[0]));
    assertThat(Oracle.checkAnswers(answers, history)).containsOnlyKeys(1);
    assertThat(history.isPossibleState(5, null, 21, 22)).isFalse();
    assertThat(history.isPossibleState(5, vector, 21, 22)).isTrue();
    assertThat(history.isPossibleState(5, vector, 1, 9)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 64, 1, 0",
    "2, 37, 1e38, 0",
    "3, 5, 1e-43, 0",
    "4, 131, 1e-22, 0",
    "5, 17, 1, 1e6",
    "6, 3, 1e19, 0"
  })
  void acceptsExactAnswersAndRejectsEachOmission(
      long seed, int dimension, double scale, double offset) {
    var random = new SplittableRandom(seed);
    float[][] vectors = new float[1001][dimension];
    for (float[] vector : vectors) {
      for (int column = 0; column < dimension; column++) {
        vector[column] = (float) (offset + scale * random.nextDouble(-1, 1));
      }
    }
    var base = Points.createWithRowIds(new Rows(dimension, 900, row -> vectors[(int) row]));
    int k = 10;
    List<Answer> answers = new ArrayList<>();
    for (float[] query : Arrays.copyOfRange(vectors, 900, vectors.length)) {
      List<Integer> rows =
          IntStream.range(0, 900)
              .boxed()
              .sorted(
                  Comparator.comparingDouble(
                      row -> Distance.computeSquaredDistance(query, vectors[row])))
              .toList();
      for (int omittedRank : new int[] {k, random.nextInt(k)}) {
        long[] ids =
            IntStream.rangeClosed(0, k)
                .filter(rank -> rank != omittedRank)
                .mapToLong(rows::get)
                .toArray();
        double[] distances =
            Arrays.stream(ids)
                .mapToDouble(id -> Distance.computeSquaredDistance(query, vectors[(int) id]))
                .toArray();
        answers.add(new Answer(query, k, 0, 0, ids, distances));
      }
    }
    assertThat(Oracle.checkAnswers(answers, new WriteHistory(List.of()), base).keySet())
        .containsExactlyElementsOf(
            IntStream.range(0, answers.size()).filter(index -> index % 2 == 1).boxed().toList());
  }

  private static String checkAnswer(String neighbors, String writes) {
    List<String[]> pairs = splitFields(neighbors);
    var answer =
        new Answer(
            new float[1],
            3,
            100,
            200,
            pairs.stream().mapToLong(pair -> Long.parseLong(pair[0])).toArray(),
            pairs.stream().mapToDouble(pair -> Math.pow(Double.parseDouble(pair[1]), 2)).toArray());
    List<Write> history = new ArrayList<>();
    for (String[] fields : splitFields(writes)) {
      float[] vector = fields[0].equals("X") ? null : new float[] {Float.parseFloat(fields[0])};
      history.add(
          new Write(
              1,
              vector,
              Long.parseLong(fields[1]),
              Long.parseLong(fields[2]),
              Outcome.valueOf(fields[3])));
    }
    if (!history.isEmpty()) {
      history.add(Write.createInitialState(1, new float[] {1}));
    }
    return Oracle.checkAnswers(List.of(answer), new WriteHistory(history), LINE)
        .getOrDefault(0, "right");
  }

  private static List<String[]> splitFields(String text) {
    return Arrays.stream(text.split(" ", -1))
        .filter(item -> !item.isEmpty())
        .map(item -> item.split(":", -1))
        .toList();
  }
}
