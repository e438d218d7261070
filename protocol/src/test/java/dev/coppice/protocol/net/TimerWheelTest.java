package dev.coppice.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimerWheelTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void firesExactlyTheDueTimers(long seed) {
    var random = new Random(seed);
    var wheel = new TimerWheel();
    Map<Integer, Long> deadlines = new HashMap<>();
    List<Scheduler.Timer> timers = new ArrayList<>();
    long nowTick = 0;
    for (int step = 0; step < 5000; step++) {
      int id = step;
      deadlines.put(id, nowTick + 1 + random.nextLong(1L << random.nextInt(30)));
      timers.add(wheel.add(deadlines.get(id), () -> assertThat(deadlines.remove(id)).isNotNull()));
      int cancelledId = random.nextInt(timers.size());
      timers.get(cancelledId).cancel();
      deadlines.remove(cancelledId);
      long tick = nowTick + random.nextLong(1L << random.nextInt(20));
      var expected = new HashMap<>(deadlines);
      expected.values().removeIf(deadline -> deadline <= tick);
      for (Runnable task; (task = wheel.pollDue(tick)) != null; ) {
        task.run();
      }
      assertThat(deadlines).isEqualTo(expected);
      assertThat(deadlines.values()).allMatch(deadline -> deadline >= wheel.getNextTick());
      nowTick = tick;
    }
  }
}
