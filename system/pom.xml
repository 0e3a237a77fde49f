<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.keelrow</groupId>
    <artifactId>keelrow</artifactId>
    <version>0.10.0</version>
  </parent>

  <artifactId>keelrow-system</artifactId>
  <description>The tests on real networks, which run side by side (tests only)</description>

  <properties>
    <test.flags>${test.light}</test.flags>
    <system.forks>0.375C</system.forks>
    <!-- Tests that run side by side in one fork, for each core. -->
    <system.threads>0.125</system.threads>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.keelrow</groupId>
      <artifactId>keelrow-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <skipIfEmpty>true</skipIfEmpty>
        </configuration>
      </plugin>
      <!-- Surefire starts the longest classes first, by a file of times that it then overwrites. -->
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
        <executions>
          <execution>
            <id>order</id>
            <phase>pre-integration-test</phase>
            <goals>
              <goal>copy-resources</goal>
            </goals>
            <configuration>
              <resources>
                <resource>
                  <directory>src/test/order</directory>
                </resource>
              </resources>
              <outputDirectory>${project.basedir}</outputDirectory>
              <overwrite>true</overwrite>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <!-- These tests need the release archive, which `mvn test` does not make. -->
          <execution>
            <id>default-test</id>
            <phase>integration-test</phase>
          </execution>
        </executions>
        <configuration>
          <forkCount>${system.forks}</forkCount>
          <runOrder>balanced</runOrder>
          <runOrderStatisticsFileChecksum>times</runOrderStatisticsFileChecksum>
          <redirectTestOutputToFile>true</redirectTestOutputToFile>
          <systemPropertyVariables>
            <archive>${project.basedir}/../cli/target/${archive.name}.tar.gz</archive>
            <junit.jupiter.execution.parallel.config.dynamic.factor>${system.threads}</junit.jupiter.execution.parallel.config.dynamic.factor>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>all-but-machines</id>
      <activation>
        <activeByDefault>true</activeByDefault>
      </activation>
      <properties>
        <surefire.excludesFile>${project.basedir}/machine-tests</surefire.excludesFile>
      </properties>
    </profile>
    <profile>
      <id>machines</id>
      <properties>
        <maven.test.skip>false</maven.test.skip>
        <!-- A machine's start takes 40 s of one core, so many more would outlast `up`. -->
        <system.forks>0.25C</system.forks>
        <system.threads>0.0625</system.threads>
        <surefire.includesFile>${project.basedir}/machine-tests</surefire.includesFile>
      </properties>
    </profile>
  </profiles>
</project>
