# Sourced by the scripts beside it. Exports JAVA_HOME as a JDK of version 25 or later, or exits.

has_java_25() {
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  local major
  major=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${major:-0}" -ge 25 ]
}

find_java() {
  local candidate default_java
  default_java=$(readlink -f "$(command -v java)" || true)
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if has_java_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "Carpool needs JDK 25. Install it (for example Eclipse Temurin 25), or set JAVA_HOME to it." >&2
  exit 1
}

require_maven() {
  command -v mvn >/dev/null && return
  echo "Building Carpool needs Apache Maven 3.8 or later. Install it (for example: apt install maven)." >&2
  exit 1
}

find_java
