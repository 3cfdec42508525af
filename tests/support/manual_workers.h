// Workers whose jobs run only when a test says so, on the test's own thread.
#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "base/host.h"

namespace freezeframe {

class ManualWorkers : public Workers {
 public:
  static constexpr auto lanes = all_lanes;

  void run(Lane lane, std::function<void()> job, std::function<void()> done) override {
    std::deque<std::function<void()>>& queue = steps_.at(raw(lane));
    queue.push_back(std::move(job));
    queue.push_back(std::move(done));
  }

  // Runs the lane's next job or, if that has run, its `done`. False if the lane is idle.
  bool step(Lane lane) {
    std::deque<std::function<void()>>& queue = steps_.at(raw(lane));
    if (queue.empty()) return false;
    const std::function<void()> next = std::move(queue.front());
    queue.pop_front();
    next();
    return true;
  }

  // Runs until every lane is idle. False if they all were.
  bool run_all() {
    bool any = false;
    while (std::ranges::any_of(lanes, [this](Lane lane) { return step(lane); })) any = true;
    return any;
  }

  // Forgets what has not run, as a crash would.
  void clear() { steps_ = {}; }

 private:
  std::array<std::deque<std::function<void()>>, lanes.size()> steps_;
};

}  // namespace freezeframe
