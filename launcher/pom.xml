<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pomelo</groupId>
    <artifactId>pomelo-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>pomelo-launcher</artifactId>
  <description>Runs a cluster as local processes</description>

  <dependencies>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-server-core</artifactId>
    </dependency>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-protocol</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
