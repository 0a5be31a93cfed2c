# Sourced by the launch scripts. Exports JAVA_HOME for JDK 25, whatever the default `java` is.

is_jdk_25() {
  [ -x "$1/bin/javac" ] && grep -qs '^JAVA_VERSION="25[."]' "$1/release"
}

select_jdk() {
  local candidate default_java
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* "${HOME:-}"/.jdks/*/lib/jvm \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  echo "JDK 25 not found: set JAVA_HOME, or run 'micromamba create -y -p ~/.jdks/25 -c conda-forge openjdk=25'." >&2
  return 1
}
