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

# Replaces each jar by rename, so running processes keep the files that they have open.
build_libraries() {
  local lib_directory=$ZINNIA_HOME/build/lib staging_directory=$ZINNIA_HOME/build/lib.staging jar
  echo "zinnia: building $lib_directory (the first build also downloads dependencies)" >&2
  rm -rf "$staging_directory"
  mkdir -p "$staging_directory" "$lib_directory"
  # Created first, so that a source file edited during the build triggers another build.
  touch "$staging_directory/.timestamp"
  MAVEN_OPTS="-XX:TieredStopAtLevel=1 -XX:+UseParallelGC ${MAVEN_OPTS:-}" \
    run_maven --quiet --threads 2 -Dquick -Dlib.directory="$staging_directory" package \
    </dev/null >&2 || exit_unavailable "the build failed; see the Maven output above"
  cp "$ZINNIA_HOME"/testbed/target/zinnia-testbed-*.jar "$staging_directory"
  for jar in "$lib_directory"/*.jar; do
    [[ -e $staging_directory/${jar##*/} ]] || rm -f "$jar"
  done
  mv -f "$staging_directory"/*.jar "$lib_directory"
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

# Replaces this process with a JVM. The arguments are JVM options, the main class and its arguments.
exec_java() {
  local lib_directory=$ZINNIA_HOME/lib
  require_java_home
  if is_checkout; then
    update_libraries
    lib_directory=$ZINNIA_HOME/build/lib
  fi
  # ZINNIA_JAVA_OPTS is split at whitespace, without pathname expansion.
  set -f
  # shellcheck disable=SC2086
  exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED \
    --sun-misc-unsafe-memory-access=allow -XX:+ExitOnOutOfMemoryError \
    -Dio.netty.leakDetection.level=disabled -Dzinnia.home="$ZINNIA_HOME" ${ZINNIA_JAVA_OPTS:-} \
    -cp "$lib_directory/*${ZINNIA_CLASSPATH:+:$ZINNIA_CLASSPATH}" "$@"
}
