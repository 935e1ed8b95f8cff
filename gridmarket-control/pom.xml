<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.gridmarket</groupId>
    <artifactId>gridmarket</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>gridmarket-control</artifactId>
  <description>Membership, placement, moves and tokens.</description>

  <dependencies>
    <dependency>
      <groupId>org.gridmarket</groupId>
      <artifactId>gridmarket-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.gridmarket</groupId>
      <artifactId>gridmarket-shard</artifactId>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <!-- A build with maven.test.skip produces no test jar. -->
      <id>shard-fixtures</id>
      <activation>
        <property>
          <name>!maven.test.skip</name>
        </property>
      </activation>
      <dependencies>
        <dependency>
          <groupId>org.gridmarket</groupId>
          <artifactId>gridmarket-shard</artifactId>
          <version>${project.version}</version>
          <type>test-jar</type>
          <scope>test</scope>
        </dependency>
      </dependencies>
    </profile>
  </profiles>
</project>
