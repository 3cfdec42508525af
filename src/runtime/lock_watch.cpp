#include "runtime/lock_watch.h"

#include <pthread.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>
#include <fstream>
#include <utility>

#include "runtime/scheduling.h"
#include "runtime/threads.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {
namespace {

constexpr const char* threads_folder = "/proc/self/task/";

// In `stat` the state follows the thread's name, which may have any character.
bool is_runnable(pid_t thread) {
  std::string stat;
  std::getline(std::ifstream(threads_folder + std::to_string(thread) + "/stat"), stat, '\0');
  const std::size_t name_end = stat.rfind(')');
  return name_end != std::string::npos && stat.compare(name_end, 3, ") R") == 0;
}

std::vector<pid_t> all_threads() {
  std::vector<pid_t> threads;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(threads_folder, error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    std::from_chars(name.data(), name.data() + name.size(), threads.emplace_back());
  }
  return threads;
}

}  // namespace

LockWatch::LockWatch()
    : watched_(gettid()), thread_(start_thread([this, ended = ended_.get_future()] {
                                    watch(ended);
                                  }).value_or(std::jthread())) {}

LockWatch::~LockWatch() { ended_.set_value(); }

void LockWatch::watch(const std::future<void>& ended) const {
  pthread_setname_np(pthread_self(), "locks");
  const LivePriority priority;
  for (std::uint64_t turn = no_turn;
       ended.wait_for(timing::look_for_locks_every) == std::future_status::timeout;) {
    const std::uint64_t before = std::exchange(turn, turn_.load(std::memory_order_relaxed));
    if (!is_asleep_in(before)) continue;
    for (const pid_t thread : all_threads()) {
      if (is_runnable(thread) && is_asleep_in(turn)) lend_priority_for_a_moment(thread);
    }
  }
}

// If it only waits for a core, more live threads would make it wait longer.
bool LockWatch::is_asleep_in(std::uint64_t turn) const {
  return turn != no_turn && turn == turn_.load(std::memory_order_relaxed) && !is_runnable(watched_);
}

}  // namespace freezeframe::runtime
