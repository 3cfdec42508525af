// What a process says of itself at /metrics and /healthz.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <span>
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

  // Of durations. It has a count for each bucket, and one more for what is past the last bound.
  struct Buckets {
    std::span<const Duration> bounds;
    std::span<const std::uint64_t> counts;
    double sum_seconds = 0;
  };
  void histogram(std::string_view name, std::string_view help, Buckets buckets, Labels labels);

  // Takes a copy of each of its metrics that this page lacks.
  void include(const Metrics& other) {
    families_.insert(other.families_.begin(), other.families_.end());
  }

  std::string text() const;

 private:
  void add(std::string_view type, std::string_view name, std::string_view help, double value,
           const Labels& labels, std::string_view suffix = {});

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
