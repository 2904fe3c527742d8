<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <groupId>org.zinnia</groupId>
  <artifactId>zinnia-parent</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>
  <name>Zinnia</name>
  <description>A Byzantine fault-tolerant settlement log.</description>

  <licenses>
    <license>
      <name>Apache-2.0</name>
    </license>
  </licenses>

  <!--
    A module may depend only on modules listed before it, and client only on protocol and io.
    The enforcer rules in client/pom.xml and storage/pom.xml reject the violations that are not
    reactor cycles.
  -->
  <modules>
    <module>protocol</module>
    <module>pkcs11</module>
    <module>io</module>
    <module>transport</module>
    <module>ledger</module>
    <module>consensus</module>
    <module>storage</module>
    <module>history</module>
    <module>client</module>
    <module>simulator</module>
    <module>node</module>
    <module>cli</module>
    <module>testbed</module>
  </modules>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <maven.compiler.release>25</maven.compiler.release>
    <grpc.version>1.85.1</grpc.version>
    <corretto.version>2.5.0</corretto.version>
    <protobuf.version>4.36.2</protobuf.version>
    <prometheus.version>1.10.0</prometheus.version>
    <!-- Platform of the native libraries. The platform profiles override it. -->
    <native.classifier>linux-x86_64</native.classifier>
    <test.heap.size>2g</test.heap.size>
    <!--
      Disabled checks concern style or Javadoc, or reject deliberate idioms: records with array
      components, enum ordinals as indexes, identity comparison and ignored Netty futures.
    -->
    <errorprone.options>
      -XepExcludedPaths:.*/generated-(test-)?sources/.* -XepIgnoreUnknownCheckNames
      -Xep:AddressSelection:OFF -Xep:AlmostJavadoc:OFF -Xep:AnnotateFormatMethod:OFF
      -Xep:ArrayRecordComponent:OFF -Xep:AssignmentExpression:OFF -Xep:AvoidCommonTypeNames:OFF
      -Xep:BadImport:OFF -Xep:BooleanLiteral:OFF -Xep:ByteBufferBackingArray:OFF
      -Xep:CanonicalDuration:OFF -Xep:EffectivelyPrivate:OFF -Xep:EmptyBlockTag:OFF
      -Xep:EnumOrdinal:OFF -Xep:EscapedEntity:OFF -Xep:ExposedPrivateType:OFF
      -Xep:FutureReturnValueIgnored:OFF -Xep:ImmutableEnumChecker:OFF
      -Xep:InconsistentCapitalization:OFF -Xep:InlineFormatString:OFF -Xep:InlineMeSuggester:OFF
      -Xep:InvalidBlockTag:OFF -Xep:InvalidInlineTag:OFF -Xep:InvalidLink:OFF
      -Xep:InvalidParam:OFF -Xep:InvalidThrows:OFF -Xep:JavaDurationGetSecondsToToSeconds:OFF
      -Xep:JavaLangClash:OFF -Xep:JdkObsolete:OFF -Xep:MalformedInlineTag:OFF
      -Xep:MissingSummary:OFF -Xep:MixedMutabilityReturnType:OFF -Xep:MutablePublicArray:OFF
      -Xep:NonApiType:OFF -Xep:NotJavadoc:OFF -Xep:OperatorPrecedence:OFF
      -Xep:PatternMatchingInstanceof:OFF -Xep:ReferenceEquality:OFF -Xep:ReturnFromVoid:OFF
      -Xep:SameNameButDifferent:OFF -Xep:StatementSwitchToExpressionSwitch:OFF
      -Xep:StringConcatToTextBlock:OFF -Xep:StringSplitter:OFF -Xep:ThreadPriorityCheck:OFF
      -Xep:TypeParameterUnusedInFormals:OFF -Xep:UnescapedEntity:OFF -Xep:UnnamedVariable:OFF
      -Xep:UnnecessaryLambda:OFF -Xep:UnnecessaryParentheses:OFF -Xep:UnnecessaryStringBuilder:OFF
      -Xep:UnrecognisedJavadocTag:OFF
    </errorprone.options>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency>
        <groupId>org.junit</groupId>
        <artifactId>junit-bom</artifactId>
        <version>6.1.3</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>io.netty</groupId>
        <artifactId>netty-bom</artifactId>
        <version>4.2.21.Final</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>io.grpc</groupId>
        <artifactId>grpc-bom</artifactId>
        <version>${grpc.version}</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>tools.jackson</groupId>
        <artifactId>jackson-bom</artifactId>
        <version>3.3.0</version>
        <type>pom</type>
        <scope>import</scope>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-protocol</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-pkcs11</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-ledger</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-consensus</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-storage</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-client</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-node</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-cli</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-io</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-transport</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-history</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>org.zinnia</groupId>
        <artifactId>zinnia-simulator</artifactId>
        <version>${project.version}</version>
      </dependency>
      <dependency>
        <groupId>com.google.protobuf</groupId>
        <artifactId>protobuf-java</artifactId>
        <version>${protobuf.version}</version>
      </dependency>
      <dependency>
        <groupId>it.unimi.dsi</groupId>
        <artifactId>fastutil-core</artifactId>
        <version>8.5.18</version>
      </dependency>
      <dependency>
        <groupId>org.slf4j</groupId>
        <artifactId>slf4j-api</artifactId>
        <version>2.0.20</version>
      </dependency>
      <dependency>
        <groupId>ch.qos.logback</groupId>
        <artifactId>logback-classic</artifactId>
        <version>1.6.8</version>
      </dependency>
      <dependency>
        <groupId>io.prometheus</groupId>
        <artifactId>prometheus-metrics-core</artifactId>
        <version>${prometheus.version}</version>
      </dependency>
      <dependency>
        <groupId>io.prometheus</groupId>
        <artifactId>prometheus-metrics-exposition-textformats</artifactId>
        <version>${prometheus.version}</version>
      </dependency>
      <dependency>
        <groupId>org.hdrhistogram</groupId>
        <artifactId>HdrHistogram</artifactId>
        <version>2.2.2</version>
      </dependency>
      <dependency>
        <groupId>info.picocli</groupId>
        <artifactId>picocli</artifactId>
        <version>4.7.7</version>
      </dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency>
      <groupId>org.jspecify</groupId>
      <artifactId>jspecify</artifactId>
      <version>1.0.1</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.assertj</groupId>
      <artifactId>assertj-core</artifactId>
      <version>3.27.7</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>net.jqwik</groupId>
      <artifactId>jqwik</artifactId>
      <version>1.9.3</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <version>0.30.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-clean-plugin</artifactId>
          <version>3.5.0</version>
        </plugin>
        <plugin>
          <artifactId>maven-enforcer-plugin</artifactId>
          <version>3.6.2</version>
        </plugin>
        <plugin>
          <artifactId>maven-resources-plugin</artifactId>
          <version>3.5.0</version>
        </plugin>
        <plugin>
          <artifactId>maven-jar-plugin</artifactId>
          <version>3.5.1</version>
          <configuration>
            <archive>
              <manifest>
                <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
              </manifest>
            </archive>
          </configuration>
        </plugin>
        <plugin>
          <artifactId>maven-compiler-plugin</artifactId>
          <version>3.16.0</version>
          <configuration>
            <compilerArgs>
              <arg>--add-modules=jdk.incubator.vector</arg>
              <arg>-Xlint:-incubating</arg>
            </compilerArgs>
          </configuration>
        </plugin>
        <plugin>
          <artifactId>maven-surefire-plugin</artifactId>
          <version>3.6.1</version>
          <configuration>
            <argLine>
              -Xmx${test.heap.size} --add-modules=jdk.incubator.vector
              --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
              -XX:+EnableDynamicAgentLoading
            </argLine>
            <!-- Four JVMs on 32 cores, and one on fewer than 16. -->
            <forkCount>0.125C</forkCount>
            <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
            <properties>
              <configurationParameters>
                jqwik.database = target/jqwik-database
                jqwik.reporting.onlyFailures = true
              </configurationParameters>
            </properties>
          </configuration>
        </plugin>
        <plugin>
          <groupId>com.diffplug.spotless</groupId>
          <artifactId>spotless-maven-plugin</artifactId>
          <version>3.11.0</version>
          <configuration>
            <java>
              <googleJavaFormat>
                <!-- 1.37.0 is incompatible with Spotless 3.11.0. -->
                <version>1.36.1</version>
              </googleJavaFormat>
            </java>
          </configuration>
        </plugin>
        <!-- Only scripts/package runs this plugin. -->
        <plugin>
          <groupId>org.cyclonedx</groupId>
          <artifactId>cyclonedx-maven-plugin</artifactId>
          <version>2.9.3</version>
          <configuration>
            <outputFormat>json</outputFormat>
            <includeLicenseText>true</includeLicenseText>
            <includeProvidedScope>false</includeProvidedScope>
          </configuration>
        </plugin>
        <!-- Only scripts/check-mutants runs this plugin. -->
        <plugin>
          <groupId>org.pitest</groupId>
          <artifactId>pitest-maven</artifactId>
          <version>1.30.2</version>
          <dependencies>
            <dependency>
              <groupId>org.pitest</groupId>
              <artifactId>pitest-junit5-plugin</artifactId>
              <version>1.2.3</version>
            </dependency>
          </dependencies>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>

  <profiles>
    <!-- -Dquick compiles the main sources only: no formatter check, linters or tests. -->
    <profile>
      <id>quick</id>
      <activation>
        <property>
          <name>quick</name>
        </property>
      </activation>
      <properties>
        <maven.test.skip>true</maven.test.skip>
        <enforcer.skip>true</enforcer.skip>
      </properties>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <!--
                A different source file set makes the next full build recompile. Otherwise it would
                consider these unchecked classes up to date and skip Error Prone.
              -->
              <excludes>
                <exclude>**/package-info.java</exclude>
              </excludes>
            </configuration>
          </plugin>
        </plugins>
      </build>
    </profile>
    <profile>
      <id>checks</id>
      <activation>
        <property>
          <name>!quick</name>
        </property>
      </activation>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-enforcer-plugin</artifactId>
            <executions>
              <execution>
                <id>enforce-java-version</id>
                <goals>
                  <goal>enforce</goal>
                </goals>
                <configuration>
                  <rules>
                    <requireJavaVersion>
                      <version>[25,)</version>
                      <message>Set JAVA_HOME to a JDK 25, or use scripts/test.</message>
                    </requireJavaVersion>
                  </rules>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <artifactId>maven-compiler-plugin</artifactId>
            <configuration>
              <failOnWarning>true</failOnWarning>
              <compilerArgs combine.children="append">
                <arg>-XDcompilePolicy=simple</arg>
                <arg>--should-stop=ifError=FLOW</arg>
                <arg>-XDaddTypeAnnotationsToSymbol=true</arg>
              </compilerArgs>
              <annotationProcessorPaths>
                <path>
                  <groupId>com.google.errorprone</groupId>
                  <artifactId>error_prone_core</artifactId>
                  <version>2.53.0</version>
                </path>
                <path>
                  <groupId>com.uber.nullaway</groupId>
                  <artifactId>nullaway</artifactId>
                  <version>0.14.4</version>
                </path>
              </annotationProcessorPaths>
            </configuration>
            <executions>
              <execution>
                <id>default-compile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>-Xplugin:ErrorProne ${errorprone.options} -Xep:NullAway:ERROR
                      -XepOpt:NullAway:OnlyNullMarked=true -XepOpt:NullAway:JSpecifyMode=true
                      -XepOpt:NullAway:ExcludedFieldAnnotations=picocli.CommandLine.*</arg>
                  </compilerArgs>
                </configuration>
              </execution>
              <execution>
                <id>default-testCompile</id>
                <configuration>
                  <compilerArgs combine.children="append">
                    <arg>-Xplugin:ErrorProne ${errorprone.options} -Xep:NullAway:OFF
                      -XepOpt:NullAway:OnlyNullMarked=true -XepCompilingTestOnlyCode</arg>
                  </compilerArgs>
                </configuration>
              </execution>
            </executions>
          </plugin>
          <plugin>
            <groupId>com.diffplug.spotless</groupId>
            <artifactId>spotless-maven-plugin</artifactId>
            <executions>
              <execution>
                <goals>
                  <goal>check</goal>
                </goals>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
    <profile>
      <id>linux-aarch64</id>
      <activation>
        <os>
          <name>linux</name>
          <arch>aarch64</arch>
        </os>
      </activation>
      <properties>
        <native.classifier>linux-aarch_64</native.classifier>
      </properties>
    </profile>
    <profile>
      <id>macos-aarch64</id>
      <activation>
        <os>
          <name>mac os x</name>
          <arch>aarch64</arch>
        </os>
      </activation>
      <properties>
        <native.classifier>osx-aarch_64</native.classifier>
      </properties>
    </profile>
    <profile>
      <id>macos-x86_64</id>
      <activation>
        <os>
          <name>mac os x</name>
          <arch>x86_64</arch>
        </os>
      </activation>
      <properties>
        <native.classifier>osx-x86_64</native.classifier>
      </properties>
    </profile>
  </profiles>
</project>
