<configuration>
  <!-- Standard output is reserved for the results of commands. -->
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <root level="${coppice.log.level:-WARN}">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
