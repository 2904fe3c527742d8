<configuration>
  <!-- One logfmt line for each event. Control characters are replaced, so a value cannot forge a line. -->
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>time=%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} level=%level logger=%logger{0} %replace(message="%message" %kvp){'\p{Cntrl}','?'}%n</pattern>
    </encoder>
  </appender>
  <logger name="io.netty" level="WARN"/>
  <logger name="io.grpc" level="WARN"/>
  <!-- At DEBUG these print the headers of each request, which have credentials. -->
  <logger name="org.apache.hc" level="OFF"/>
  <logger name="software.amazon.awssdk" level="OFF"/>
  <root level="${ZINNIA_LOG_LEVEL:-INFO}">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
