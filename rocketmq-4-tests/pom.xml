<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pomelo</groupId>
    <artifactId>pomelo-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>pomelo-rocketmq-4-tests</artifactId>
  <description>The scenarios of rocketmq-tests with the RocketMQ 4.9.8 client</description>

  <properties>
    <test.forkCount>0.07C</test.forkCount>
    <!-- The module has no sources of its own. -->
    <spotless.skip>true</spotless.skip>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-launcher</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.rocketmq</groupId>
      <artifactId>rocketmq-client</artifactId>
      <version>4.9.8</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-all</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.rocketmq</groupId>
      <artifactId>rocketmq-acl</artifactId>
      <version>4.9.8</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>io.netty</groupId>
          <artifactId>netty-all</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-handler</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.pomelo</groupId>
      <artifactId>pomelo-protocol</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <testSourceDirectory>../rocketmq-tests/src/test/java</testSourceDirectory>
    <testResources>
      <testResource>
        <directory>../rocketmq-tests/src/test/resources</directory>
      </testResource>
    </testResources>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <configuration>
          <testExcludes>
            <testExclude>**/latest/**</testExclude>
          </testExcludes>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <!-- The clients write their logs and broadcast offsets there. -->
            <user.home>${project.build.directory}/home-${surefire.forkNumber}</user.home>
            <!-- RocketMQ gives TLS no host name, which only its own Netty 4.1 accepts. Netty reads this once. -->
            <io.netty.handler.ssl.defaultEndpointVerificationAlgorithm>NONE</io.netty.handler.ssl.defaultEndpointVerificationAlgorithm>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
