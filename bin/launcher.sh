# shellcheck shell=bash
# Functions shared by bin/ and scripts/. Compatible with Bash 3.2, the version on macOS.

ZINNIA_HOME=$(cd -P "$(dirname "${BASH_SOURCE[0]}")/.." >/dev/null && pwd)
REQUIRED_JAVA_VERSION=25

exit_unavailable() {
  echo "zinnia: $*" >&2
  exit 3
}

is_checkout() {
  [[ -f $ZINNIA_HOME/pom.xml ]]
}

# Succeeds if directory $1 is a Java installation of the required version. Reads the release file,
# because starting a JVM would delay every command.
is_supported_java_home() {
  [[ -x $1/bin/java ]] && grep -qs "^JAVA_VERSION=\"${REQUIRED_JAVA_VERSION}[.\"-]" "$1/release" &&
    { ! is_checkout || [[ -x $1/bin/javac ]]; }
}

# Exports JAVA_HOME, or fails if no supported installation exists.
find_java_home() {
  local candidate path_java
  if ! is_supported_java_home "${JAVA_HOME:-}"; then
    path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
    for candidate in "${path_java%/bin/java}" /usr/lib/jvm/* \
      "$(/usr/libexec/java_home -v "$REQUIRED_JAVA_VERSION" 2>/dev/null)"; do
      if is_supported_java_home "$candidate"; then
        export JAVA_HOME=$candidate
        return 0
      fi
    done
    return 1
  fi
  export JAVA_HOME
}

require_java_home() {
  find_java_home || exit_unavailable "no JDK $REQUIRED_JAVA_VERSION in JAVA_HOME, PATH or /usr/lib/jvm.
Install one, then set JAVA_HOME if it is in another directory:
  Debian, Ubuntu:  apt install openjdk-$REQUIRED_JAVA_VERSION-jdk-headless
  Fedora, RHEL:    dnf install java-$REQUIRED_JAVA_VERSION-openjdk-devel
  macOS:           brew install --cask temurin@$REQUIRED_JAVA_VERSION"
}

read_project_version() {
  sed -n 's|^  <version>\(.*\)</version>$|\1|p' "$ZINNIA_HOME/pom.xml"
}

run_maven() {
  command -v mvn >/dev/null ||
    exit_unavailable "mvn is not in PATH. Install Maven 3.8.7 or later: apt install maven"
  (cd "$ZINNIA_HOME" && mvn --batch-mode --no-transfer-progress "$@")
}

# Directories are compared too, so that deleting a source file triggers a build.
is_build_current() {
  local timestamp_file=$ZINNIA_HOME/build/lib/.timestamp
  [[ -f $timestamp_file && -z $(find "$ZINNIA_HOME"/pom.xml "$ZINNIA_HOME"/*/pom.xml \
    "$ZINNIA_HOME"/*/src/main "$ZINNIA_HOME/verifier-ts/page" -newer "$timestamp_file" -print -quit) ]]
}

# Takes an exclusive lock on file descriptor $1. The kernel releases it when the descriptor closes,
# so a killed build leaves no stale lock. macOS has Perl but no flock command.
lock_file_descriptor() {
  if [[ $OSTYPE == darwin* ]]; then
    perl -e 'open(my $file, ">&=", $ARGV[0]) or die $!; flock($file, 2) or die $!' "$1"
  else
    flock "$1"
  fi
}

# Replaces each file by rename, so running processes keep the files that they have open.
build_libraries() {
  local lib_directory=$ZINNIA_HOME/build/lib staging_directory=$ZINNIA_HOME/build/lib.staging
  local jar platform_directory
  echo "zinnia: building $lib_directory (the first build also downloads dependencies)" >&2
  rm -rf "$staging_directory"
  mkdir -p "$staging_directory" "$lib_directory"
  # Created first, so that a source file edited during the build triggers another build.
  touch "$staging_directory/.timestamp"
  MAVEN_OPTS=${MAVEN_OPTS:--XX:TieredStopAtLevel=1 -XX:+UseParallelGC} \
    run_maven --quiet --threads 2 -Dquick -Dlib.directory="$staging_directory" -pl testbed -am \
    package </dev/null >&2 || exit_unavailable "the build failed; see the Maven output above"
  cp "$ZINNIA_HOME"/testbed/target/zinnia-testbed-"$(read_project_version)".jar "$staging_directory"
  for platform_directory in "$staging_directory"/native/*; do
    find "$platform_directory" -mindepth 2 -name '*.so' -exec mv -f {} "$platform_directory" \;
    find "$platform_directory" -mindepth 1 -depth -type d -delete
  done
  for jar in "$lib_directory"/*.jar; do
    [[ -e $staging_directory/${jar##*/} ]] || rm -f "$jar"
  done
  mv -f "$staging_directory"/*.jar "$lib_directory"
  rm -rf "$lib_directory/cache" "$lib_directory/native"
  mv "$staging_directory/native" "$lib_directory"
  mv -f "$staging_directory/.timestamp" "$lib_directory"
  rmdir "$staging_directory"
}

update_libraries() {
  is_build_current && return
  mkdir -p "$ZINNIA_HOME/build"
  {
    lock_file_descriptor 9
    is_build_current || build_libraries
  } 9>"$ZINNIA_HOME/build/build.lock"
}

# Sets lib_directory and cache_directory, and exports JAVA_HOME and CLASSPATH.
prepare_runtime() {
  local IFS=: LC_ALL=C jars
  require_java_home
  lib_directory=$ZINNIA_HOME/lib
  if is_checkout; then
    update_libraries
    lib_directory=$ZINNIA_HOME/build/lib
  fi
  cache_directory=$lib_directory/cache
  # Sorted, because a cache is valid for one order only. Java's wildcard has the file system's.
  jars=("$lib_directory"/*.jar)
  export CLASSPATH="${jars[*]}${ZINNIA_CLASSPATH:+:$ZINNIA_CLASSPATH}"
}

# Sets java_options for the profile $1: node, command or plain. Call prepare_runtime first.
select_java_options() {
  # The JVM's default is to log on standard output, which holds a command's result.
  java_options=(-Xlog:disable -Xlog:all=warning:stderr -XX:+DisplayVMOutputToStderr
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
    -XX:+ExitOnOutOfMemoryError -Dio.netty.leakDetection.level=disabled
    -Dzinnia.home="$ZINNIA_HOME")
  add_native_library_options
  if [[ $1 == node ]]; then
    add_node_options
  fi
  if [[ $1 != plain ]]; then
    add_cache_options "$cache_directory/$1.aot"
  fi
}

# Without these, each library is copied from its jar to the temporary directory, which may be noexec.
add_native_library_options() {
  local native_directory=$lib_directory/native/linux-${HOSTTYPE/aarch64/aarch_64}
  if [[ $OSTYPE == linux* && -d $native_directory ]]; then
    java_options+=(-Djava.library.path="$native_directory${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}"
      -Dcom.amazon.corretto.crypto.provider.useExternalLib=true)
  fi
}

# Compressed pointers limit the heap to 32 GB, above which the cache is invalid. Less inlining
# halves the compilation time. journal/jvm-options.md has the measurements.
add_node_options() {
  java_options+=(--add-modules=jdk.incubator.vector -XX:MaxRAMPercentage=50 -XX:+UseCompressedOops
    -XX:MetaspaceSize=128m -XX:MaxInlineLevel=6 -XX:InlineSmallCode=700 -XX:FreqInlineSize=100)
  # A recovery allocates several gigabytes at once, and the first use of a page is slow on a virtual
  # machine. So the heap starts large, never shrinks, and grows only if it is short of space.
  # journal/recovery-cpu.md has the gain.
  java_options+=(-XX:InitialRAMPercentage=17 -XX:MaxHeapFreeRatio=100 -XX:MinHeapFreeRatio=10
    -XX:GCTimeRatio=3)
  # A node with many accounts enlarges its heap by requesting a collection, which must not stop it.
  java_options+=(-XX:+ExplicitGCInvokesConcurrent)
  # Account pages outlive several collections, each of which would copy them again.
  # journal/growth-runs.md has the gain.
  java_options+=(-XX:MaxTenuringThreshold=1)
  [[ $OSTYPE != linux* ]] || java_options+=(-XX:+UseTransparentHugePages)
}

# A staged release inherits the environment of the running node, whose process keeps the ports of
# its agents, also after the switch.
remove_agent_options() {
  local name agent_pattern='(^|[[:space:]])-(Dcom\.sun\.management\.|javaagent:|agentlib:|agentpath:|Xrunjdwp)[^[:space:]]*'
  for name in ZINNIA_JAVA_OPTS JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS; do
    while [[ ${!name:-} =~ $agent_pattern ]]; do
      export "$name=${!name/"${BASH_REMATCH[0]}"/}"
    done
  done
}

# Uses the ahead-of-time cache in file $1 if bin/zinnia-create-cache created it with this JDK. The
# JVM itself ignores a cache of other jars, or with a wrong checksum. It refuses to start if it is
# given a cache together with another option for class data.
add_cache_options() {
  [[ -r $1 && -r $cache_directory/release ]] || return 0
  [[ $(<"$cache_directory/release") == "$(<"$JAVA_HOME/release")" ]] || return 0
  local user_options="${ZINNIA_JAVA_OPTS:-} ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-}"
  [[ ! $user_options =~ -XX:AOT|-Xshare|SharedArchive|SharedClassList|LoadedClassList|ArchiveClasses ]] ||
    return 0
  # Cached machine code could need instructions that the next machine of a disk image lacks.
  java_options+=(-XX:AOTCache="$1" -XX:+VerifySharedSpaces
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching)
}

# Replaces this process with a JVM that has java_options. The arguments are further JVM options,
# the main class and its arguments.
exec_java_with_options() {
  # ZINNIA_JAVA_OPTS is split at whitespace, without pathname expansion.
  set -f
  # shellcheck disable=SC2086
  exec "$JAVA_HOME/bin/java" "${java_options[@]}" ${ZINNIA_JAVA_OPTS:-} "$@"
}

# The same, with the options of the plain profile.
exec_java() {
  prepare_runtime
  select_java_options plain
  exec_java_with_options "$@"
}
