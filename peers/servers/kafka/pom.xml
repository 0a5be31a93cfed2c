<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <!-- It has no parent, so that Kafka runs with the library versions of its own release. -->
  <groupId>io.pomelo</groupId>
  <artifactId>pomelo-peers-kafka-server</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>
  <description>The class path of the Kafka servers that bin/peers starts</description>

  <dependencies>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>4.4.0</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-simple</artifactId>
      <version>1.7.36</version>
    </dependency>
  </dependencies>
</project>
