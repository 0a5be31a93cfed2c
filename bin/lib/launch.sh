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
# Unlike ZGC, Shenandoah can use transparent huge pages and compressed references. Its default free
# threshold of 10% lasts for less than one cycle at full rate, and its pacing suspends threads that
# allocate during a cycle. See journal/generator-cost.md.
generator_jvm_options=("$generator_access_option" -Djdk.trackAllThreads=false
  -XX:InitialRAMPercentage=25 -XX:ErgoHeapSizeLimit=12g -XX:+AlwaysPreTouch
  -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders
  -XX:MetaspaceSize=256m -XX:+UnlockExperimentalVMOptions -XX:-ShenandoahUncommit -XX:-ShenandoahPacing
  -XX:ShenandoahMinFreeThreshold=25)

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
