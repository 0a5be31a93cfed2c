#!/usr/bin/env bash
# Runs the pinned Maven version on JDK 25. Any installed Maven downloads it on first use, so the
# download follows the user's mirror and proxy settings.
set -euo pipefail
maven_version=3.9.16
project_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
source "$project_directory/bin/lib/jdk.sh"
select_jdk

distributions_directory=${MAVEN_USER_HOME:-$HOME/.m2}/wrapper/dists
maven_home=$distributions_directory/pomelo-maven-$maven_version
if [ ! -x "$maven_home/bin/mvn" ]; then
  if ! command -v mvn >/dev/null; then
    echo "Maven not found: install any version from 3.6.3, for example with 'apt-get install maven'." >&2
    exit 1
  fi
  mkdir -p "$distributions_directory"
  download_directory=$(mktemp -d "$distributions_directory/download.XXXXXX")
  (cd "$download_directory" && MAVEN_OPTS="${MAVEN_OPTS:-} $(xargs <"$project_directory/.mvn/jvm.config")" \
    mvn --batch-mode --quiet org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy \
    -Dartifact="org.apache.maven:apache-maven:$maven_version:tar.gz:bin" -DoutputDirectory=. >&2 &&
    tar -xzf apache-maven-*.tar.gz)
  [ -d "$maven_home" ] || mv "$download_directory/apache-maven-$maven_version" "$maven_home"
  rm -rf "$download_directory"
fi
exec "$maven_home/bin/mvn" "$@"
