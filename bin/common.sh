# shellcheck shell=bash
# Sourced by the scripts beside it: finds a JDK, and builds a checkout when its sources changed.

home=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")

fail() {
  echo "tidemark: $*" >&2
  exit 1
}

# Succeeds if folder $1 holds Java 25 or newer. Reading a file is far quicker than asking Java.
is_new_java() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  [[ -x $1/bin/javac || ! -f $home/pom.xml ]] || return 1
  while read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

# Sets and exports JAVA_HOME.
find_jdk() {
  local on_path candidate
  on_path=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_new_java "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  fail "needs JDK 25 or newer: install one (such as Temurin, from adoptium.net) and set JAVA_HOME"
}

# Runs Maven on the checkout. The lock keeps builds that start together out of each other's way.
maven() {
  command -v mvn >/dev/null || fail "needs Maven to build: install it (apt install maven)"
  mkdir -p "$home/out"
  (cd "$home" && flock --close out/maven.lock mvn --batch-mode --no-transfer-progress "$@")
}

# Succeeds if the build in folder $1 is newer than every source. Folders count, to see deletions.
is_current() {
  [[ -f $1/stamp ]] &&
    [[ -z $(find "$home/pom.xml" "$home"/{,experiments/}*/{pom.xml,src/main} -newer "$1/stamp" -print -quit) ]]
}

# Sets $lib to the folder with the jars of module $1 and all that it needs, building it if need be.
# shellcheck disable=SC2034 # The caller reads it.
find_lib() {
  local name=${1//\//-}
  lib=$home/lib
  if [[ -f $home/pom.xml ]]; then
    if ! is_current "$home/out/$name"; then
      mkdir -p "$home/out/builds"
      (
        flock 9
        is_current "$home/out/$name" || build "$1" "$name" 9>&-
      ) 9>"$home/out/$name.lock" </dev/null >&2 || exit 1
    fi
    lib=$(readlink -f "$home/out/$name")/lib
  fi
}

# Builds module $1 as out/$2. Each build has a folder of its own, so running nodes keep their jars.
build() {
  local folder old
  echo "tidemark: building, which takes a minute the first time"
  folder=$(mktemp -d "$home/out/builds/$2.XXXXXX") || exit 1
  chmod 755 "$folder"
  touch "$folder/stamp"
  rm -rf "${home:?}/$1"/target/{lib,tidemark-*.jar}
  if ! maven --quiet -T1C -Dmaven.test.skip -Pexperiments --projects "$1" --also-make package >"$folder/log" 2>&1; then
    cat "$folder/log"
    rm -rf "$folder"
    fail "the build failed"
  fi
  cp -r "$home/$1/target/lib" "$folder/lib" && cp "$home/$1"/target/tidemark-*.jar "$folder/lib" || exit 1
  ln -sfn "builds/${folder##*/}" "$folder.link" && mv -T "$folder.link" "$home/out/$2"
  for old in "$home/out/builds/$2".*; do
    if [[ $old != "$folder" ]] && ! grep -qsF "$old/" /proc/[0-9]*/cmdline; then
      rm -rf "$old"
    fi
  done
}

# Becomes a JVM with module $1 on its class path. The other arguments are the JVM's.
exec_java() {
  find_jdk
  find_lib "$1"
  exec "$JAVA_HOME/bin/java" "@$home/conf/jvm/all" "-Dtidemark.home=$home" -cp "$lib/*" "${@:2}"
}

# Sets $caches to how the paths begin of the start-up caches of jar $1 for this JDK, and makes them
# if the jar's folder allows. They are only a saving: the JVM passes over one that does not fit.
find_caches() {
  caches=${1%/*}/start-$(stat --dereference --format=%s-%Y "$JAVA_HOME/lib/modules")
  if [[ ! -e $caches-commands.aot && -w ${1%/*} ]]; then
    (
      flock 9
      [[ -e $caches-commands.aot ]] || rehearse "$1" 9>&-
    ) 9>"$caches.lock" </dev/null >&2
  fi
}

# A cache fits only a JVM with the same size of pointers, so the origin's is made with its own flags.
rehearse() {
  local work kind
  echo "tidemark: preparing for quick starts, once"
  work=$(mktemp -d) || return 0
  # The pipe waits for the three JVMs that this one starts.
  env -u JAVA_TOOL_OPTIONS timeout 90 "$JAVA_HOME/bin/java" "@$home/conf/jvm/all" "@$home/conf/jvm/origin" "@$home/conf/jvm/brief" \
    -XX:-AOTClassLinking "-XX:AOTCacheOutput=$caches-origin.new" "-Dtidemark.home=$home" -cp "$1" \
    io.tidemark.cli.rehearsal.Origin "$work" "$caches" 2>&1 | cat >"$caches.log" || true
  for kind in origin nodes host commands; do
    touch "$caches-$kind.new"
    mv "$caches-$kind.new" "$caches-$kind.aot"
  done
  rm -rf "$work"
}
