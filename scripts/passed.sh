# shellcheck shell=bash
# Remembers which checks have passed, by a hash of all their inputs, so that they need not run again.

passed_folder=${FREEZEFRAME_PASSED:-${XDG_CACHE_HOME:-$HOME/.cache}/freezeframe/passed}
declare -A hash_of

# needs_run CHECK PATHSPEC...: whether it has yet to pass with these files, the scripts that run it,
# and the packages that are installed. Where the packages cannot be listed, it always has.
needs_run() {
  local packages
  packages=$(dpkg-query -W 2>/dev/null) || return 0
  hash_of[$1]=$({
    echo "$1 $packages"
    git ls-files -z --cached --others --exclude-standard -- .ci scripts "${@:2}" | sort -z |
      xargs -0 stat -c '%a %n' 2>&1
    git ls-files -z --cached --others --exclude-standard -- .ci scripts "${@:2}" | sort -z |
      xargs -0 sha256sum 2>&1
  } | sha256sum | cut -c -64)
  [[ -e $passed_folder/${hash_of[$1]} ]] || return 0
  echo "=== $1: skipped, as it has passed with the same inputs"
  return 1
}

# note_passed CHECK
note_passed() {
  [[ -z ${hash_of[$1]:-} ]] || { mkdir -p "$passed_folder" && touch "$passed_folder/${hash_of[$1]}"; }
}
