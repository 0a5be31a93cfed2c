# Sourced by the launch scripts, which set project_directory. Builds and runs a module's jars.
source "$project_directory/bin/lib/jdk.sh"
select_jdk

jvm_options=(
  --enable-native-access=ALL-UNNAMED
  --add-opens java.base/jdk.internal.misc=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow
  -Xlog:disable -Xlog:all=warning:stderr
  -Dio.netty.leakDetection.level=disabled
)

# Page faults of a growing heap would slow the load generator and count as broker latency.
generator_jvm_options=(-XX:+UseZGC -XX:InitialRAMPercentage=25 -XX:ErgoHeapSizeLimit=8g
  -XX:+AlwaysPreTouch -XX:-ZUncommit)
# Carrier threads on every core would compete with the generator's event loops and pacers.
if command -v nproc >/dev/null; then
  generator_jvm_options+=("-Djdk.virtualThreadScheduler.parallelism=$(($(nproc) / 2 + 1))")
fi

# Patterns for everything that the jars are built from.
source_paths="pom.xml */pom.xml */src/main"

# Contents are compared, not modification times: copying a built tree to a machine without Maven
# changes the times, and deleting a source file changes none.
compute_source_checksum() {
  (cd "$project_directory" && find $source_paths -type f -exec cksum {} + | LC_ALL=C sort | cksum)
}

is_build_current() {
  [ -f "$build_directory/checksum" ] && [ "$(<"$build_directory/checksum")" = "$source_checksum" ]
}

build_jars() {
  local module=$1
  echo "Building Pomelo Broker..."
  cd "$project_directory"
  rm -rf "$module/target/lib"
  ./mvnw --batch-mode --quiet --threads 1C --projects "$module" --also-make -Dquick "${@:2}" package
  cp "$module/target/pomelo-$module"-*.jar "$module/target/lib/"
  # The old jars are unlinked, not overwritten, because running processes have them open.
  rm -rf "$build_directory/lib"
  mv "$module/target/lib" "$build_directory/lib"
  echo "$source_checksum" >"$build_directory/checksum"
}

# Usage: update_build NAME MODULE MAVEN_OPTION...
# Puts the module's class path into target/NAME, unless that matches the sources.
update_build() {
  build_directory=$project_directory/target/$1
  source_checksum=$(compute_source_checksum)
  if ! is_build_current; then
    mkdir -p "$build_directory"
    (
      if command -v flock >/dev/null; then flock 9; fi
      is_build_current || build_jars "${@:2}"
    ) 9>"$project_directory/target/build.lock" </dev/null >&2
  fi
}

# Usage: run_main_class CLASS ARGUMENT...
run_main_class() {
  # POMELO_JVM_OPTIONS is unquoted so that it can hold several options.
  set -o noglob
  exec "$JAVA_HOME/bin/java" "${jvm_options[@]}" ${POMELO_JVM_OPTIONS:-} -cp "$build_directory/lib/*" "$@"
}
