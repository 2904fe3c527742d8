<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <groupId>org.example</groupId>
  <artifactId>gateway</artifactId>
  <version>1</version>
  <description>An application that uses the client from the release archive.</description>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.source>21</maven.compiler.source>
    <maven.compiler.target>21</maven.compiler.target>
  </properties>

  <repositories>
    <repository>
      <id>zinnia</id>
      <url>file:${project.basedir}/../../maven</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-client</artifactId>
      <version>0.1.0</version>
    </dependency>
  </dependencies>

  <build>
    <sourceDirectory>.</sourceDirectory>
  </build>
</project>
