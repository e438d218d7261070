<configuration>
  <!-- Standard output is reserved for the results of commands. -->
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- The S3 client logs the headers of its requests, which have credentials. -->
  <logger name="software.amazon" level="OFF"/>
  <root level="${coppice.log.level:-WARN}">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
