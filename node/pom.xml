<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.keelrow</groupId>
    <artifactId>keelrow</artifactId>
    <version>0.10.0</version>
  </parent>

  <artifactId>keelrow-node</artifactId>
  <description>Hosts parties: their threads, connections, log, cache and history</description>

  <properties>
    <test.flags>${test.light}</test.flags>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-keeper-log</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-ledger-client</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-rules</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>io.micrometer</groupId>
      <artifactId>micrometer-registry-prometheus</artifactId>
    </dependency>
  </dependencies>
</project>
