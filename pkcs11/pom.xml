<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.zinnia</groupId>
    <artifactId>zinnia-parent</artifactId>
    <version>0.5.0</version>
  </parent>

  <artifactId>zinnia-pkcs11</artifactId>
  <description>Ed25519 keys in a PKCS#11 hardware security module.</description>

  <dependencies>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-test-support</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <SOFTHSM2_CONF>${project.build.directory}/softhsm2.conf</SOFTHSM2_CONF>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
