#!/usr/bin/env bash
# Wrote format-N-bank.zip. Never run it for a released fixture again.
# Usage: generate.sh H2_JAR RELEASE_1 RELEASE_2 RELEASE_3, with built copies of 0.1.0 to 0.3.0.
set -euo pipefail
source_directory=$(dirname "$(readlink -f "$0")")
h2_jar=$1
releases=("" "$2" "$3" "$4")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp "$source_directory/OldTable.java.txt" "$work_directory/OldTable.java"

run_steps() {
  local release=${releases[$1]} filter=""
  # Release 0.1.0 has these classes in one package.
  [[ $1 != 1 ]] || filter='s/node\.(config|hook|runner)\./node./'
  sed -E "$filter" "$source_directory/OldBank.java.txt" >"$work_directory/OldBank.java"
  "$JAVA_HOME/bin/java" -Xmx1g -cp "$release/build/lib/*:$h2_jar" -Dzinnia="$release/bin/zinnia" \
    "$work_directory/OldBank.java" "$@"
}

for version in 1 2 3; do
  release=${releases[$version]}
  directory=$work_directory/$version
  mkdir -p "$directory/keys"
  for name in gateway {admin,replica,transport}-{0..3}; do
    "$release/bin/zinnia" key generate "$directory/keys/$name.key" >/dev/null
  done
  cp "$release"/examples/payment-files/{*.csv,*.xml} "$directory"
  echo invoice-20,0,TESTZZZ0001,4,9000000,USD >>"$directory/payments.csv"
  run_steps "$version" "$directory" start pay stop crash
  for ((later = version + 1; later <= 3; later++)); do
    run_steps "$later" "$directory" convert
  done
  rm -f "$directory"/old-database.* "$directory"/*.epochs*
  "$JAVA_HOME/bin/jar" --create --no-manifest --file "$source_directory/format-$version-bank.zip" -C "$directory" .
done
