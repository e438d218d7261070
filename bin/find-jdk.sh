# shellcheck shell=bash
# Sourced by bin/coppice and .ci/run.

# Prints the directory of a JDK 25, or fails. $1 is the root of the checkout or release.
find_jdk() {
  local candidate candidates
  if [[ -n ${COPPICE_JAVA_HOME:-} ]]; then
    candidates=("$COPPICE_JAVA_HOME")
  else
    candidate=$(readlink -f "$(command -v java)" 2>/dev/null || true)
    candidates=(
      "${JAVA_HOME:-}" "${candidate%/bin/java}" "$1/.tools/jdk/lib/jvm"
      /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk*
      ~/.sdkman/candidates/java/* ~/.jdks/*
      /Library/Java/JavaVirtualMachines/*/Contents/Home
      /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home
    )
  fi
  for candidate in "${candidates[@]}"; do
    if [[ -x $candidate/bin/java ]] && grep -qs '^JAVA_VERSION="25[."-]' "$candidate/release"; then
      echo "$candidate"
      return 0
    fi
  done
  return 1
}
