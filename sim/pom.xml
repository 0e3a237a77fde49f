<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.keelrow</groupId>
    <artifactId>keelrow</artifactId>
    <version>0.10.0</version>
  </parent>

  <artifactId>keelrow-sim</artifactId>
  <description>Deterministic simulation of the protocol (tests only)</description>

  <dependencies>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-engine</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-rules</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-keeper-log</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- sim/run starts the simulator with this class path. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <version>3.9.0</version>
        <executions>
          <execution>
            <phase>test-compile</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <outputFile>${project.build.directory}/classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
