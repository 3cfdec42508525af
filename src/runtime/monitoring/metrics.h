// What a process says of itself at /metrics and /healthz.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe {

// Builds a page in Prometheus's text format. Each name gains the prefix "freezeframe_".
class Metrics {
 public:
  using Labels = std::vector<std::pair<std::string_view, std::string>>;

  void gauge(std::string_view name, std::string_view help, double value, const Labels& labels = {});

  // The name must end in "_total".
  void counter(std::string_view name, std::string_view help, double value,
               const Labels& labels = {});

  // Takes a copy of each of its metrics that this page lacks.
  void include(const Metrics& other) {
    families_.insert(other.families_.begin(), other.families_.end());
  }

  std::string text() const;

 private:
  void add(std::string_view type, std::string_view name, std::string_view help, double value,
           const Labels& labels);

  std::map<std::string, std::string, std::less<>> families_;
};

// The release, CPU time and memory. A loop adds these to its page itself.
void add_process_metrics(Metrics& metrics);

void add_expiry_metric(Metrics& metrics, Instant certificate_expiry);

// Both are optional, and run on the thread of the loop that serves them.
struct Monitoring {
  std::function<void(Metrics&)> metrics;
  std::function<Result<>()> health;  // An error is served as 503, with its message.
};

}  // namespace freezeframe
