# shellcheck shell=bash
# For scripts that run several stages, some side by side, and report every one that fails.

# begin_stages FOLDER: the stages' logs go there.
begin_stages() {
  logs=$1
  rm -rf "$logs"
  mkdir -p "$logs"
  trap end_idle_commands EXIT
}

# stage NAME COMMAND...: runs it, and notes how it ended and how long it took. If it fails, its
# output is kept.
stage() {
  local began=$SECONDS result=passed
  "${@:2}" 2>&1 | tee "$logs/$1.output" || result=FAILED
  [[ $result == FAILED ]] || rm "$logs/$1.output"
  printf '=== %s: %s in %d s, from %d s to %d s\n' "$1" $result $((SECONDS - began)) "$began" \
    $SECONDS | tee -a "$logs/results"
}

# logged_stage NAME COMMAND...: the same for one in the background, whose output has to wait.
logged_stage() {
  stage "$@" >"$logs/$1.log" 2>&1
  tail -n 1 "$logs/$1.log"
}

# divide_cores PERCENT: so many of the cores are for `idle` commands from now on, also for those that
# run already. The rest are for `real_time` commands, which get all if the rest are under four.
divide_cores() {
  local all each process
  read -ra all < <(/usr/bin/python3 -c "import os; print(*sorted(os.sched_getaffinity(0)))")
  local left=$((${#all[@]} * (100 - $1) / 100))
  (IFS=, && echo "${all[*]:left}") >"$logs/idle-cores"
  ((left >= 4)) || left=${#all[@]}
  (IFS=, && echo "${all[*]:0:left}") >"$logs/real-time-cores"
  for each in "$logs"/*.session; do
    [[ -e $each ]] || continue
    for process in $(pgrep -s "$(basename "$each" .session)"); do
      taskset -acp "$(<"$logs/idle-cores")" "$process" >/dev/null 2>&1 || true # It may have ended.
    done
  done
}

real_time() { taskset -c "$(<"$logs/real-time-cores")" "$@"; }

# idle COMMAND...: it runs on its share of the cores, in the time that nothing else wants.
# Idle priority alone is not enough. Once every core is busy, Linux stops looking for a better one
# for a thread that wakes, and the tests' processes pile up on a few. It may also share the cores
# out by session first, and each node has its own. So the command gets one too, of the least weight.
idle() {
  setsid taskset -c "$(<"$logs/idle-cores")" chrt --idle 0 \
    sh -c '{ echo 19 >/proc/self/autogroup; } 2>/dev/null; exec "$@"' sh "$@" &
  local session=$! status=0
  touch "$logs/$session.session"
  wait $session || status=$?
  rm "$logs/$session.session"
  return $status
}

# all_passed PREFIX: whether every stage whose name starts so has ended, and has passed.
all_passed() {
  local log
  for log in "$logs/$1"*.log; do
    [[ -e $log && $(tail -n 1 "$log") == *"=== $1"*": passed in "* ]] || return 1
  done
}

# An interrupt reaches neither another session nor a stage in the background.
end_idle_commands() {
  local each
  for each in $(jobs -pr); do kill "$each" 2>/dev/null || true; done
  for each in "$logs"/*.session; do
    [[ ! -e $each ]] || kill -- "-$(basename "$each" .session)" || true
  done
}

# Waits for every stage, shows the logs, then repeats the end of each failure, and fails if any
# stage did.
end_stages() {
  local log result
  wait
  for log in "$logs"/*.log; do
    [[ ! -e $log || $(tail -n 1 "$log") == *"=== "*": "*" in "*" s, from "* ]] ||
      echo "=== $(basename "$log" .log): FAILED in an unknown time, with no result" |
      tee -a "$log" >>"$logs/results"
  done
  for result in passed FAILED; do
    for log in "$logs"/*.log; do
      [[ $(tail -n 1 "$log") == *": $result in "* ]] || continue
      echo "--- The output of $(basename "$log" .log)"
      grep -avE '^\[[0-9]+/[0-9]+\] |^ +Start +[0-9]+: |Test +#[0-9]+: .* Passed ' "$log"
    done
  done
  for log in "$logs"/*.output; do
    [[ -e $log ]] || continue
    echo "--- How $(basename "$log" .output) ended"
    { grep -aE '^(E  |_{3,} .+ _{3,}$)' "$log" || true; } | tail -n 15 | cut -c -300
    tail -n 20 "$log" | cut -c -200
  done
  echo "--- All stages, in $SECONDS s"
  cat "$logs/results"
  ! grep -q ': FAILED in ' "$logs/results"
}
