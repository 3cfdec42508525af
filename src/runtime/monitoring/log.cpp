#include "runtime/monitoring/log.h"

#include <unistd.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "runtime/clock.h"
#include "runtime/threads.h"
#include "runtime/timing.h"
#include "text/time_text.h"

namespace freezeframe {
namespace {

constexpr std::size_t lines_waiting_max = 1000;
constexpr int lines_per_second_max = 20;

class Log {
 public:
  Log() { start_writer(); }

  void add(Level level, std::string_view event, LogFields fields) {
    const Now now = real_now();
    const std::lock_guard lock(mutex_);
    Rate& rate = rates_[std::string(event)];
    if (now.steady - rate.since > 1s) rate = {now.steady, 0, rate.left_out};
    if (++rate.lines > lines_per_second_max) {
      ++rate.left_out;
      return;
    }
    constexpr std::array levels{"info", "warning", "error"};
    nlohmann::ordered_json line{{"time", format_instant(now.wall)},
                                {"level", levels.at(static_cast<std::size_t>(level))},
                                {"event", event}};
    for (const auto& [name, value] : fields) line[std::string(name)] = value;
    if (rate.left_out > 0) line["left_out"] = std::exchange(rate.left_out, 0);
    if (lines_.size() == lines_waiting_max) lines_.pop_front();
    lines_.push_back(line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
    start_writer();
    changed_.notify_all();
  }

  void wait_until_written() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timing::log_patience_at_exit,
                      [this] { return lines_.empty() && !writing_; });
  }

 private:
  struct Rate {
    Uptime since = long_ago;
    int lines = 0;
    std::uint64_t left_out = 0;
  };

  // At the limit on tasks, the lines wait for a later try.
  void start_writer() {
    has_writer_ = has_writer_ || start_detached([this] { write_lines(); });
  }

  [[noreturn]] void write_lines() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return !lines_.empty(); });
      const std::string line = std::move(lines_.front());
      lines_.pop_front();
      writing_ = true;
      lock.unlock();
      [[maybe_unused]] const ssize_t ignored = ::write(STDERR_FILENO, line.data(), line.size());
      lock.lock();
      writing_ = false;
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> lines_;
  bool has_writer_ = false;
  bool writing_ = false;
  std::map<std::string, Rate> rates_;
};

// Never destroyed, since its thread may be stuck in a write when the process ends.
std::atomic<Log*> the_log = nullptr;

}  // namespace

void start_logging() {
  static std::once_flag once;
  std::call_once(once, [] {
    the_log = new Log;
    std::atexit([] { the_log.load()->wait_until_written(); });
  });
}

void log_event(Level level, std::string_view event, LogFields fields) {
  if (Log* log = the_log.load()) log->add(level, event, fields);
}

}  // namespace freezeframe
