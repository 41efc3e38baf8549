<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tidemark</groupId>
    <artifactId>tidemark</artifactId>
    <version>0.5.1</version>
  </parent>
  <artifactId>tidemark-stream</artifactId>
  <description>The log on disk; following a parent, serving children; status up the tree.</description>
  <dependencies>
    <dependency>
      <groupId>io.tidemark</groupId>
      <artifactId>tidemark-bulk</artifactId>
    </dependency>
    <dependency>
      <groupId>io.tidemark</groupId>
      <artifactId>tidemark-simkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
