# Sourced after launch.sh in a source tree. Builds a module's jars when the sources have changed.
source "$project_directory/bin/lib/jdk.sh"
select_jdk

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

# Usage: read_version MODULE
read_version() {
  sed -n 's/^version=//p' "$project_directory/$1/target/maven-archiver/pom.properties"
}

# Usage: build_jars MODULE MAVEN_ARGUMENT...
# Replaces $build_directory/lib.
build_jars() {
  local module=$1
  echo "Building Pomelo Broker..."
  cd "$project_directory"
  rm -rf "$module/target/lib"
  ./mvnw --batch-mode --quiet --threads 1C --projects "$module" --also-make -Dquick "${@:2}"
  cp "$module/target/pomelo-$module-$(read_version "$module").jar" "$module/target/lib/"
  # The old jars are unlinked, not overwritten, because running processes have them open.
  rm -rf "$build_directory/lib"
  mv "$module/target/lib" "$build_directory/lib"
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
      if is_build_current; then exit; fi
      build_jars "${@:2}" package
      if [ "$2" = cli ] && ! create_aot_cache; then
        echo "Continuing without an AOT cache; see $build_directory/lib/training.log."
      fi
      echo "$source_checksum" >"$build_directory/checksum"
    ) 9>"$project_directory/target/build.lock" </dev/null >&2
  fi
}

# Stores the classes that a node and common commands load; see journal/startup.md. The cache has no
# machine code, which would depend on this CPU, and no profiles, since this run has no load.
create_aot_cache() (
  local directory=$build_directory/lib
  unset "${!POMELO_@}"
  export_class_path
  jvm_options+=(-Xmx1g -XX:+UseG1GC -XX:AOTConfiguration="$directory/training.aotconf"
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching -XX:-AOTRecordTraining)
  exec &>"$directory/training.log"
  "$JAVA_HOME/bin/java" "${jvm_options[@]}" -XX:AOTMode=record io.pomelo.cli.StartupTraining &&
    "$JAVA_HOME/bin/java" "${jvm_options[@]}" -XX:AOTMode=create -XX:AOTCache="$directory/training.aot" &&
    mv "$directory/training.aot" "$directory/pomelo.aot" &&
    rm -f "$directory"/training.*
)

# Stores the classes and method profiles of a loaded node, in a cache that only nodes use. It takes
# about 20 s, so a source tree gets it only from bin/train-nodes.
create_node_cache() (
  local directory=$build_directory/lib training_directory=$build_directory/training
  unset "${!POMELO_@}"
  export_class_path
  rm -rf "$training_directory" && mkdir "$training_directory"
  exec &>"$directory/training.log"
  "$JAVA_HOME/bin/java" "${jvm_options[@]}" "$generator_access_option" -Xmx1g io.pomelo.cli.NodeTraining \
    "$training_directory" &&
    "$JAVA_HOME/bin/java" "${jvm_options[@]}" -Xmx1g -XX:+UseG1GC -XX:+UnlockDiagnosticVMOptions \
      -XX:-AOTAdapterCaching -XX:AOTMode=create -XX:AOTConfiguration="$training_directory/node.aotconf" \
      -XX:AOTCache="$training_directory/node.aot" &&
    mv "$training_directory/node.aot" "$directory/node.aot" &&
    rm -rf "$training_directory" "$directory/training.log"
)
