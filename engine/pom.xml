<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.carpool</groupId>
    <artifactId>carpool</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>carpool-engine</artifactId>

  <properties>
    <!-- The random tests run the engine's loops often enough for the optimizing compiler. These are the options of bin/carpool. -->
    <test.compiler.option>-XX:+UnlockDiagnosticVMOptions -XX:-ReduceAllocationMerges -XX:+UseCompactObjectHeaders</test.compiler.option>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.carpool</groupId>
      <artifactId>carpool-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
  </dependencies>
</project>
