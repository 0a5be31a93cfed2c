# Sourced by the launch scripts. Runs the jars in $build_directory/lib on the JVM in $JAVA_HOME.

jvm_options=(
  --enable-native-access=ALL-UNNAMED
  --add-opens java.base/jdk.internal.misc=ALL-UNNAMED
  --sun-misc-unsafe-memory-access=allow
  -Xlog:disable -Xlog:all=warning:stderr
  -Dio.netty.leakDetection.level=disabled
  -Dsun.net.inetaddr.ttl=2
)

# The load generator schedules its own virtual threads.
generator_access_option=--add-opens=java.base/java.lang=ALL-UNNAMED
# Page faults of a growing heap would slow the load generator and count as broker latency.
# Every other collector delayed its callers by tens of milliseconds; see journal/generator-cost.md.
generator_jvm_options=("$generator_access_option" -Djdk.trackAllThreads=false
  -XX:InitialRAMPercentage=25 -XX:ErgoHeapSizeLimit=16g -XX:+AlwaysPreTouch
  -XX:+UseZGC -XX:-ZUncommit -XX:+UseCompactObjectHeaders -XX:MetaspaceSize=256m
  ${POMELO_GENERATOR_HEAP_DIRECTORY:+"-XX:AllocateHeapAt=$POMELO_GENERATOR_HEAP_DIRECTORY"})

leading_jars=()

# The AOT cache requires the same order on every machine, which a class path wildcard lacks.
export_class_path() {
  local LC_ALL=C IFS=:
  local jars=("${leading_jars[@]}" "$build_directory"/lib/*.jar)
  export CLASSPATH="${jars[*]}"
}

# Usage: run_main_class CLASS ARGUMENT...
run_main_class() {
  export_class_path
  # POMELO_JVM_OPTIONS is unquoted so that it can hold several options.
  set -o noglob
  exec "$JAVA_HOME/bin/java" "${jvm_options[@]}" ${POMELO_JVM_OPTIONS:-} "$@"
}
