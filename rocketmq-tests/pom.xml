<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pomelo</groupId>
    <artifactId>pomelo-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>pomelo-rocketmq-tests</artifactId>
  <description>Scenarios with the RocketMQ 5.5.1 client, mqadmin and the Spring starter</description>

  <properties>
    <test.forkCount>0.13C</test.forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-peers</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.rocketmq</groupId>
      <artifactId>rocketmq-tools</artifactId>
      <version>5.5.1</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>org.rocksdb</groupId>
          <artifactId>rocksdbjni</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.grpc</groupId>
          <artifactId>grpc-netty-shaded</artifactId>
        </exclusion>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-all</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.rocketmq</groupId>
      <artifactId>rocketmq-filter</artifactId>
      <version>5.5.1</version>
      <scope>test</scope>
      <exclusions>
        <!-- rocketmq-tools supplies what it needs. -->
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.rocketmq</groupId>
      <artifactId>rocketmq-spring-boot-starter</artifactId>
      <version>2.3.6</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>org.apache.rocketmq</groupId>
          <artifactId>rocketmq-acl</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.springframework.boot</groupId>
          <artifactId>spring-boot-starter-logging</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-protocol</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <!-- The clients write their logs and broadcast offsets there. -->
            <user.home>${project.build.directory}/home-${surefire.forkNumber}</user.home>
            <org.springframework.boot.logging.LoggingSystem>none</org.springframework.boot.logging.LoggingSystem>
            <!-- RocketMQ gives TLS no host name, which only its own Netty 4.1 accepts. Netty reads this once. -->
            <io.netty.handler.ssl.defaultEndpointVerificationAlgorithm>NONE</io.netty.handler.ssl.defaultEndpointVerificationAlgorithm>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
