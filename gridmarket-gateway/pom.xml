<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>org.gridmarket</groupId>
    <artifactId>gridmarket</artifactId>
    <version>0.4.0</version>
  </parent>

  <artifactId>gridmarket-gateway</artifactId>
  <description>The HTTP API, OpenADR and the dashboard, over the Java client.</description>

  <dependencies>
    <dependency>
      <groupId>org.gridmarket</groupId>
      <artifactId>gridmarket-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.gridmarket</groupId>
      <artifactId>gridmarket-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.gridmarket</groupId>
      <artifactId>gridmarket-scenario</artifactId>
    </dependency>
    <dependency>
      <groupId>org.eclipse.jetty</groupId>
      <artifactId>jetty-server</artifactId>
      <version>12.1.15</version>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
      <version>1.18.0</version>
    </dependency>
  </dependencies>
</project>
