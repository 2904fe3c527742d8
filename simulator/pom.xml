<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.zinnia</groupId>
    <artifactId>zinnia-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>zinnia-simulator</artifactId>
  <description>The deterministic simulator and the malicious replicas.</description>

  <dependencies>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-node</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
