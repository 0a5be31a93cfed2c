<?xml version="1.0" encoding="UTF-8"?>
<!-- Reads what the main build has already downloaded from its local repository. -->
<settings>
  <profiles>
    <profile>
      <id>main-build</id>
      <repositories>
        <repository>
          <id>main-build</id>
          <url>@localRepositoryUrl@</url>
        </repository>
      </repositories>
      <pluginRepositories>
        <pluginRepository>
          <id>main-build</id>
          <url>@localRepositoryUrl@</url>
        </pluginRepository>
      </pluginRepositories>
    </profile>
  </profiles>
  <activeProfiles>
    <activeProfile>main-build</activeProfile>
  </activeProfiles>
</settings>
