// Lets another thread end the waits of one that is reading, as when nobody wants the answer any
// more. What was asked of the nodes runs out by itself.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "freezeframe/error.h"

namespace freezeframe {

// It covers the reads that the thread which makes it starts, for as long as it lives.
class Abandonment {
 public:
  using GiveUp = std::function<void(Error)>;

  Abandonment();
  Abandonment(const Abandonment&) = delete;
  Abandonment& operator=(const Abandonment&) = delete;
  ~Abandonment();

  // From any thread. Those reads, and any later ones, fail as `unavailable`.
  void abandon();

  // For a read that this thread starts. It keeps `give_up` alive until it ends.
  static void cover(const std::shared_ptr<GiveUp>& give_up);

 private:
  Abandonment* outer_;
  std::mutex mutex_;
  bool is_abandoned_ = false;
  std::vector<std::weak_ptr<GiveUp>> waits_;
};

}  // namespace freezeframe
