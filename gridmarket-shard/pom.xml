<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.gridmarket</groupId>
    <artifactId>gridmarket</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>gridmarket-shard</artifactId>
  <description>The replicated state machine around markets, its history, and offline replay and audit.</description>

  <dependencies>
    <dependency>
      <groupId>org.gridmarket</groupId>
      <artifactId>gridmarket-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.gridmarket</groupId>
      <artifactId>gridmarket-replication</artifactId>
    </dependency>
    <dependency>
      <groupId>org.gridmarket</groupId>
      <artifactId>gridmarket-scenario</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- The tests of gridmarket-control and gridmarket-server use this module's test fixtures. -->
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
