<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.coppice</groupId><artifactId>coppice</artifactId><version>${revision}</version></parent>
  <artifactId>coppice-gateway</artifactId>

  <dependencies>
    <dependency><groupId>dev.coppice</groupId><artifactId>coppice-formats</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.coppice</groupId><artifactId>coppice-raft</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.netty</groupId><artifactId>netty-codec-http</artifactId></dependency>
    <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-exposition-textformats</artifactId><version>1.10.0</version></dependency>
    <dependency><groupId>dev.coppice</groupId><artifactId>coppice-server</artifactId><version>${project.version}</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <resources>
      <!-- Only the OpenAPI description gets the version, because the dashboard's scripts use the same placeholder syntax. -->
      <resource>
        <directory>src/main/resources</directory>
        <filtering>true</filtering>
        <includes><include>**/openapi.json</include></includes>
      </resource>
      <resource>
        <directory>src/main/resources</directory>
        <excludes><exclude>**/openapi.json</exclude></excludes>
      </resource>
    </resources>
  </build>
</project>
