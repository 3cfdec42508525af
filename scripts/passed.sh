# shellcheck shell=bash
# Remembers which checks have passed, by a hash of all their inputs, so that they need not run again.

passed_folder=${FREEZEFRAME_PASSED:-${XDG_CACHE_HOME:-$HOME/.cache}/freezeframe/passed}
declare -A hash_of paths_of

# hash_inputs CHECK: of its files, the scripts that run it, the packages that are installed, and the
# variables that steer builds and tests. It fails where the packages or the files cannot be listed.
hash_inputs() {
  local packages listed paths steering
  mapfile -t paths <<<"${paths_of[$1]}"
  local files=(git ls-files --cached --others --exclude-standard)
  packages=$(dpkg-query -W 2>/dev/null) || return
  # With a mark on those that git does not track, since the linters leave them out.
  listed=$("${files[@]}" -t -- "${paths[@]}" 2>/dev/null) && [[ $listed ]] || return
  steering='CC|CXX|(CMAKE_|C|CXX|LD)FLAGS|FREEZEFRAME_SEEDS|GTEST_\w+|PYTEST_ADDOPTS|\w+SAN_OPTIONS'
  {
    echo "$1 $packages $listed"
    env | grep -E "^($steering)=" | sort
    "${files[@]}" -z -- "${paths[@]}" | xargs -0 stat -c '%a %n' 2>&1
    "${files[@]}" -z -- "${paths[@]}" | xargs -0 sha256sum 2>&1
    true # A tracked file may be missing, and the errors say so.
  } | sha256sum | cut -c -64
}

# needs_run CHECK PATHSPEC...: whether it has yet to pass with these inputs.
needs_run() {
  paths_of[$1]=$(printf '%s\n' .ci scripts "${@:2}")
  hash_of[$1]=$(hash_inputs "$1") || return 0
  [[ -e $passed_folder/${hash_of[$1]} ]] || return 0
  echo "=== $1: skipped, as it has passed with the same inputs"
  return 1
}

# note_passed CHECK: unless an input has changed while it ran.
note_passed() {
  [[ ${hash_of[$1]:-} && $(hash_inputs "$1") == "${hash_of[$1]}" ]] || return 0
  mkdir -p "$passed_folder" && touch "$passed_folder/${hash_of[$1]}"
}
