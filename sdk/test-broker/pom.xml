<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pomelo</groupId>
    <artifactId>pomelo-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../..</relativePath>
  </parent>
  <artifactId>pomelo-server</artifactId>
  <description>A broker for applications' tests, on Java 17 and later</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <node.directory>${project.build.outputDirectory}/io/pomelo/server/embedded/lib</node.directory>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Its jars become resources, so that they stay off the application's class path. -->
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-server-core</artifactId>
      <scope>runtime</scope>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>runtime</scope>
      <optional>true</optional>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <excludeArtifactIds>pomelo-client</excludeArtifactIds>
              <outputDirectory>${node.directory}</outputDirectory>
              <outputFile>${node.directory}/class-path.txt</outputFile>
              <prefix>lib</prefix>
              <fileSeparator>/</fileSeparator>
              <pathSeparator>:</pathSeparator>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
