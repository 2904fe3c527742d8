<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.zinnia</groupId>
    <artifactId>zinnia-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>zinnia-node</artifactId>
  <description>Threads, wiring, and the gateway and operator APIs.</description>

  <dependencies>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-ledger</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-history</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-client</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.prometheus</groupId>
      <artifactId>prometheus-metrics-exposition-textformats</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>src/main/resources</directory>
      </resource>
      <!-- Committed, so that this build does not need npm. scripts/test checks that it is current. -->
      <resource>
        <directory>../verifier-ts/page</directory>
        <targetPath>verifier</targetPath>
      </resource>
    </resources>
  </build>
</project>
