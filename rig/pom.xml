<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.keelrow</groupId>
    <artifactId>keelrow</artifactId>
    <version>0.8.0</version>
  </parent>

  <artifactId>keelrow-rig</artifactId>
  <description>A real network on one machine, and its faults, for the drill and the check</description>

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
      <groupId>io.netty</groupId>
      <artifactId>netty-codec-socks</artifactId>
    </dependency>
  </dependencies>
</project>
