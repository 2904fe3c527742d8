<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.zinnia</groupId>
    <artifactId>zinnia-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>zinnia-testbed</artifactId>
  <description>The zinnia-testbed command: local cluster, load, fault injection and simulation.</description>

  <dependencies>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.zinnia</groupId>
      <artifactId>zinnia-simulator</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-csv</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.5.1</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <profiles>
    <!-- -Dlib.directory=DIRECTORY collects the run-time dependencies for the launchers in bin/. -->
    <profile>
      <id>collect-libraries</id>
      <activation>
        <property>
          <name>lib.directory</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <version>3.8.1</version>
            <executions>
              <execution>
                <phase>package</phase>
                <goals>
                  <goal>copy-dependencies</goal>
                </goals>
                <configuration>
                  <includeScope>runtime</includeScope>
                  <outputDirectory>${lib.directory}</outputDirectory>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
