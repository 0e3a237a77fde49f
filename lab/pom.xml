<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.keelrow</groupId>
    <artifactId>keelrow</artifactId>
    <version>0.10.0</version>
  </parent>

  <artifactId>keelrow-lab</artifactId>
  <description>Drills and the promise check, which load, break and audit a real network</description>

  <dependencies>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-deploy</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-api</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-net</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-ledger-client</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.tomlj</groupId>
      <artifactId>tomlj</artifactId>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-rules</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java-util</artifactId>
    </dependency>
    <dependency>
      <groupId>de.siegmar</groupId>
      <artifactId>fastcsv</artifactId>
    </dependency>
    <dependency>
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-socks</artifactId>
    </dependency>
  </dependencies>
</project>
