<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.pomelo</groupId>
  <artifactId>pomelo-independent-check</artifactId>
  <version>0</version>
  <packaging>pom</packaging>
  <description>Copies the stock RocketMQ clients, with their own dependency versions, to target</description>

  <dependencies>
    <dependency>
      <groupId>org.apache.rocketmq</groupId>
      <artifactId>rocketmq-client</artifactId>
      <version>5.5.1</version>
    </dependency>
  </dependencies>

  <build>
    <defaultGoal>dependency:copy-dependencies dependency:copy</defaultGoal>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.11.0</version>
        <configuration>
          <artifactItems>
            <artifactItem>
              <groupId>org.apache.rocketmq</groupId>
              <artifactId>rocketmq-client-java</artifactId>
              <version>5.2.2</version>
              <outputDirectory>${project.build.directory}/grpc-client</outputDirectory>
            </artifactItem>
          </artifactItems>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
