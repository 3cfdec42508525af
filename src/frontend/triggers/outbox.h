// The notices that each Alertmanager has yet to take. Each has a thread, and so its own pace.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <thread>

#include "frontend/triggers/alarm_notice.h"

namespace freezeframe::triggers {

// Its calls block.
class Recipient {
 public:
  virtual ~Recipient() = default;

  virtual Result<> post(std::span<const AlarmNotice> notices) = 0;

  // Those of these raisings that it has as alerts which have not ended.
  virtual Result<AlarmNotices> find_firing(AlarmNotices raisings) = 0;
};

// Thread-safe, and no call waits for a recipient.
class Outbox {
 public:
  // Past so many that wait, it keeps only each sensor's last.
  static constexpr std::size_t waiting_max = 20'000;

  explicit Outbox(std::vector<std::unique_ptr<Recipient>> recipients);
  ~Outbox() { request_stop(); }

  // Each gets them in order, however often it has to be tried. Returns how many had to be dropped.
  std::size_t add(AlarmNotices notices);

  // Whether those may be sent now. At first they may not.
  void allow(bool is_allowed);

  // Each is tried once with these, just after all that has been added so far. With `only_firing`,
  // it gets only those that it has itself.
  void repeat(AlarmNotices notices, bool only_firing);

  // Nothing more will be added. It goes on until all is taken, or for so long.
  void close(Duration patience);
  bool has_ended() const;

  void request_stop();

  bool has_waiting() const;

  // What a restart must add again.
  AlarmNotices owed() const;

  // Why one did not take its last post. Empty if all did.
  std::string trouble() const;

 private:
  struct Repeat {
    AlarmNotices notices;
    bool only_firing = false;
    std::uint64_t after = 0;
  };

  struct Line {
    std::unique_ptr<Recipient> recipient;
    std::uint64_t next = 0;  // The number of the first notice that it has not taken.
    std::shared_ptr<const Repeat> repeat;
    std::string trouble;
    bool has_ended = false;
    std::jthread thread;
  };

  struct Waiting {
    std::uint64_t number = 0;
    AlarmNotice notice;
  };

  void start_threads();
  void serve(Line& line, const std::stop_token& stop);
  Result<> send_waiting(Line& line, std::unique_lock<std::mutex>& lock);
  void forget_taken();
  std::deque<Waiting> only_last_before(std::uint64_t number) const;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Waiting> waiting_;
  std::uint64_t added_ = 0;
  std::size_t size_max_ = waiting_max;
  bool is_allowed_ = false;
  std::optional<std::chrono::steady_clock::time_point> closes_at_;
  std::deque<Line> lines_;  // Last, so that their threads stop first.
};

}  // namespace freezeframe::triggers
