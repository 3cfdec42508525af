#include "runtime/monitoring/metrics.h"

#include <unistd.h>

#include <ctime>
#include <fstream>

#include "base/version.h"

namespace freezeframe {
namespace {

std::string escaped(std::string_view text) {
  std::string out;
  for (const char c : text) {
    if (c == '\\' || c == '"' || c == '\n') out += '\\';
    out += c == '\n' ? 'n' : c;
  }
  return out;
}

}  // namespace

void Metrics::gauge(std::string_view name, std::string_view help, double value,
                    const Labels& labels) {
  add("gauge", name, help, value, labels);
}

void Metrics::counter(std::string_view name, std::string_view help, double value,
                      const Labels& labels) {
  add("counter", name, help, value, labels);
}

void Metrics::histogram(std::string_view name, std::string_view help, Buckets buckets,
                        Labels labels) {
  double count = 0;
  labels.emplace_back("le", "");
  for (std::size_t bucket = 0; bucket < buckets.counts.size(); ++bucket) {
    count += static_cast<double>(buckets.counts[bucket]);
    labels.back().second =
        bucket < buckets.bounds.size()
            ? fmt::format("{}", std::chrono::duration<double>(buckets.bounds[bucket]).count())
            : "+Inf";
    add("histogram", name, help, count, labels, "_bucket");
  }
  labels.pop_back();
  add("histogram", name, help, buckets.sum_seconds, labels, "_sum");
  add("histogram", name, help, count, labels, "_count");
}

void Metrics::add(std::string_view type, std::string_view name, std::string_view help, double value,
                  const Labels& labels, std::string_view suffix) {
  // Prometheus's own conventions name these, and dashboards expect them with no prefix.
  const std::string full =
      fmt::format("{}{}", name.starts_with("process_") ? "" : "freezeframe_", name);
  std::string& family = families_[full];
  if (family.empty()) family = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", full, help, type);
  family.append(full).append(suffix);
  for (std::size_t i = 0; i < labels.size(); ++i) {
    family +=
        fmt::format("{}{}=\"{}\"", i == 0 ? '{' : ',', labels[i].first, escaped(labels[i].second));
  }
  family += fmt::format("{} {}\n", labels.empty() ? "" : "}", value);
}

std::string Metrics::text() const {
  std::string page;
  for (const auto& [name, family] : families_) page += family;
  return page;
}

void add_expiry_metric(Metrics& metrics, Instant certificate_expiry) {
  metrics.gauge("certificate_expiry_timestamp_seconds", "When this process's certificate expires.",
                std::chrono::duration<double>(certificate_expiry.time_since_epoch()).count());
}

void add_process_metrics(Metrics& metrics) {
  metrics.gauge("build_info", "Always 1; the label names the release.", 1,
                {{"version", release_version()}});
  metrics.counter("process_cpu_seconds_total", "User and system CPU time.",
                  static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  double mapped_pages = 0;
  double resident_pages = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages;
  metrics.gauge("process_resident_memory_bytes", "Resident memory.",
                resident_pages * getpagesize());
}

}  // namespace freezeframe
