<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>dev.coppice</groupId><artifactId>coppice</artifactId><version>${revision}</version></parent>
  <artifactId>coppice-cli</artifactId>

  <properties>
    <!-- Picocli initializes the fields that have these annotations. -->
    <picocli.annotations>picocli.CommandLine.Option,picocli.CommandLine.Parameters,picocli.CommandLine.Spec,picocli.CommandLine.Mixin</picocli.annotations>
    <errorprone.nullaway>-Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=dev.coppice -XepOpt:NullAway:JSpecifyMode=true -XepOpt:NullAway:ExcludedFieldAnnotations=${picocli.annotations}</errorprone.nullaway>
  </properties>

  <dependencies>
    <dependency><groupId>dev.coppice</groupId><artifactId>coppice-node</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>dev.coppice</groupId><artifactId>coppice-bench</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-classic</artifactId></dependency>
    <dependency><groupId>tools.jackson.core</groupId><artifactId>jackson-databind</artifactId></dependency>
    <dependency><groupId>commons-io</groupId><artifactId>commons-io</artifactId></dependency>
    <dependency><groupId>me.tongfei</groupId><artifactId>progressbar</artifactId><version>0.10.2</version></dependency>
    <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <!-- Running nodes keep the unlinked jar open, whereas overwriting it would crash them. -->
        <artifactId>maven-clean-plugin</artifactId>
        <executions>
          <execution>
            <id>unlink-jar</id>
            <phase>package</phase>
            <goals><goal>clean</goal></goals>
            <configuration>
              <excludeDefaultDirectories>true</excludeDefaultDirectories>
              <filesets>
                <fileset>
                  <directory>${project.build.directory}</directory>
                  <includes><include>coppice.jar</include></includes>
                </fileset>
              </filesets>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-shade-plugin</artifactId>
        <version>3.6.2</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>shade</goal></goals>
            <configuration>
              <outputFile>${project.build.directory}/coppice.jar</outputFile>
              <createDependencyReducedPom>false</createDependencyReducedPom>
              <filters>
                <filter>
                  <artifact>*:*</artifact>
                  <excludes>
                    <exclude>**/module-info.class</exclude>
                    <exclude>META-INF/MANIFEST.MF</exclude>
                    <exclude>META-INF/INDEX.LIST</exclude>
                    <exclude>META-INF/*.SF</exclude>
                    <exclude>META-INF/*.DSA</exclude>
                    <exclude>META-INF/*.RSA</exclude>
                  </excludes>
                </filter>
                <filter>
                  <!-- This variant of the float parser allocates per number under the node's inlining limits. -->
                  <artifact>tools.jackson.core:jackson-core</artifact>
                  <excludes><exclude>META-INF/versions/23/**</exclude></excludes>
                </filter>
                <filter>
                  <!-- The module formats has a replacement. -->
                  <artifact>io.jhdf:jhdf</artifact>
                  <excludes><exclude>io/jhdf/object/datatype/OpaqueDataType.class</exclude></excludes>
                </filter>
              </filters>
              <transformers>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ServicesResourceTransformer"/>
                <transformer implementation="org.apache.maven.plugins.shade.resource.ManifestResourceTransformer">
                  <mainClass>dev.coppice.cli.CoppiceCommand</mainClass>
                  <manifestEntries>
                    <Multi-Release>true</Multi-Release>
                    <Implementation-Version>${project.version}</Implementation-Version>
                  </manifestEntries>
                </transformer>
              </transformers>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.8.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>single</goal></goals>
            <configuration>
              <descriptors><descriptor>src/main/assembly/release.xml</descriptor></descriptors>
              <finalName>coppice-${project.version}</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
              <tarLongFileMode>posix</tarLongFileMode>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <!-- Runs the *IT classes, which start real processes from the packaged jar. -->
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <argLine>${jvm.options}</argLine>
          <environmentVariables>
            <COPPICE_JAR>${project.build.directory}/coppice.jar</COPPICE_JAR>
          </environmentVariables>
          <systemPropertyVariables>
            <coppice.launcher>${project.basedir}/../bin/coppice</coppice.launcher>
            <coppice.archive>${project.build.directory}/coppice-${project.version}.tar.gz</coppice.archive>
          </systemPropertyVariables>
        </configuration>
        <executions>
          <execution><goals><goal>integration-test</goal><goal>verify</goal></goals></execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
