// A reader's threads are shared by all its reads, so a long computation gets a thread of its own.
#pragma once

#include <functional>
#include <future>
#include <list>
#include <mutex>
#include <thread>

namespace freezeframe::reads {

// Thread-safe.
class LongJobs {
 public:
  // A job of few operations is run at once, on the caller's thread.
  void run(std::size_t operations, std::function<void()> job);

  // Waits for those that are running. Any later one is run at once.
  void close();

 private:
  struct Running {
    std::future<void> ended;
    std::jthread thread;
  };

  std::mutex mutex_;
  std::list<Running> running_;
  bool closed_ = false;
};

}  // namespace freezeframe::reads
