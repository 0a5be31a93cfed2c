<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pomelo</groupId>
    <artifactId>pomelo-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>pomelo-server</artifactId>
  <description>Threads, transport and configuration of a node</description>

  <dependencies>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-broker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-controller</artifactId>
    </dependency>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-classes-epoll</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-transport-native-epoll</artifactId>
      <classifier>linux-x86_64</classifier>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-yaml</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>compile</scope>
    </dependency>
  </dependencies>
</project>
