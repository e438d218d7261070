<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.coppice</groupId><artifactId>coppice</artifactId><version>${revision}</version></parent>
  <artifactId>coppice-index</artifactId>

  <dependencies>
    <dependency><groupId>dev.coppice</groupId><artifactId>coppice-geometry</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.coppice</groupId><artifactId>coppice-payload</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>it.unimi.dsi</groupId><artifactId>fastutil-core</artifactId></dependency>
  </dependencies>

  <profiles>
    <profile>
      <id>compile-tests</id>
      <activation><property><name>!maven.test.skip</name></property></activation>
      <dependencies>
        <dependency><groupId>dev.coppice</groupId><artifactId>coppice-payload</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
      </dependencies>
    </profile>
  </profiles>

  <build>
    <plugins>
      <!-- The tests of other modules use InMemorySegmentStorage. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions><execution><goals><goal>test-jar</goal></goals></execution></executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <id>default-test</id>
            <configuration><excludes><exclude>SearcherAllocationTest</exclude></excludes></configuration>
          </execution>
          <execution>
            <id>allocation</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>${jvm.options} -Xbatch</argLine>
              <includes><include>SearcherAllocationTest</include></includes>
            </configuration>
          </execution>
          <execution>
            <id>vectors-256-bit</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>${jvm.options} -XX:+IgnoreUnrecognizedVMOptions -XX:UseAVX=2</argLine>
              <includes>
                <include>SearcherTest</include><include>PartBoundsTest</include>
                <include>LowerBoundTest</include><include>OpenFileDamageTest</include>
              </includes>
              <reportNameSuffix>256</reportNameSuffix>
              <excludedGroups>large</excludedGroups>
              <systemPropertyVariables><seed>2</seed></systemPropertyVariables>
            </configuration>
          </execution>
          <execution>
            <id>vectors-128-bit</id>
            <goals><goal>test</goal></goals>
            <configuration>
              <argLine>${jvm.options} -XX:MaxVectorSize=16</argLine>
              <includes><include>SearcherTest</include><include>PartBoundsTest</include></includes>
              <reportNameSuffix>128</reportNameSuffix>
              <excludedGroups>large</excludedGroups>
              <systemPropertyVariables><seed>3</seed></systemPropertyVariables>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
