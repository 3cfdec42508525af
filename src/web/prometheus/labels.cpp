#include "web/prometheus/labels.h"

#include <re2/re2.h>

#include "text/prometheus_names.h"

namespace freezeframe::web::prometheus {
namespace {

constexpr std::string_view metric_label = "__name__";

// Every channel of 2,000 PMUs. Their labels take about 50 MB.
constexpr std::size_t series_max = 100'000;

constexpr std::int64_t pattern_bytes_max = 2 << 20;

// Prometheus's patterns are RE2's, and must match the whole value.
class LabelTest {
 public:
  static Result<LabelTest> of(const Matcher& matcher) {
    LabelTest test(matcher);
    if (matcher.kind == Matcher::Kind::equal || matcher.kind == Matcher::Kind::unequal) return test;
    RE2::Options options(RE2::Quiet);
    options.set_max_mem(pattern_bytes_max);
    test.pattern_ = std::make_shared<RE2>(matcher.value, options);
    if (test.pattern_->ok()) return test;
    return fail(ErrorCode::usage, "the pattern for '{}': {}", matcher.label,
                test.pattern_->error());
  }

  const std::string& label() const { return matcher_->label; }

  bool passes(const std::string& value) const {
    const bool fits = pattern_ ? RE2::FullMatch(value, *pattern_) : value == matcher_->value;
    return fits ==
           (matcher_->kind == Matcher::Kind::equal || matcher_->kind == Matcher::Kind::matching);
  }

  // A label that is absent counts as empty.
  bool passes(const std::vector<Label>& labels) const {
    const auto found = std::ranges::find(labels, label(), &Label::name);
    return passes(found != labels.end() ? found->value : std::string());
  }

 private:
  explicit LabelTest(const Matcher& matcher) : matcher_(&matcher) {}

  const Matcher* matcher_;
  std::shared_ptr<const RE2> pattern_;
};

std::vector<Label> labels_of(const Sensor& sensor) {
  std::vector<Label> labels{{std::string(sensor_label), sensor.name}};
  for (const auto& [key, value] : sensor.tags) {
    if (!value.empty()) labels.push_back({label_name_of(key), value});
  }
  return labels;
}

struct Metric {
  std::string channel;
  std::string name;
};

std::vector<Metric> metrics_that_pass(const Schema& schema, const std::vector<LabelTest>& tests) {
  std::vector<Metric> metrics;
  for (const Channel& channel : schema.channels) {
    if (is_bytes(channel.field.type)) continue;
    const std::string name = metric_name_of(channel.name);
    if (std::ranges::all_of(tests, [&](const LabelTest& test) { return test.passes(name); }))
      metrics.push_back({channel.name, name});
  }
  return metrics;
}

}  // namespace

Result<std::vector<MatchedChannel>> match_channels(const CatalogView& view,
                                                   const std::vector<Matcher>& matchers) {
  std::vector<LabelTest> of_metrics;
  std::vector<LabelTest> of_sensors;
  for (const Matcher& matcher : matchers)
    (matcher.label == metric_label ? of_metrics : of_sensors)
        .push_back(TRY(LabelTest::of(matcher)));
  std::map<const Schema*, std::vector<Metric>> metrics_of;
  std::vector<MatchedChannel> matched;
  for (const SensorId id : view.sensors) {
    const Sensor& sensor = *view.dataset->find(id);
    const auto [metrics, is_new] = metrics_of.try_emplace(sensor.schema.get());
    if (is_new) metrics->second = metrics_that_pass(*sensor.schema, of_metrics);
    if (metrics->second.empty()) continue;
    const std::vector<Label> labels = labels_of(sensor);
    const auto passes = [&](const LabelTest& test) { return test.passes(labels); };
    if (!std::ranges::all_of(of_sensors, passes)) continue;
    if (matched.size() + metrics->second.size() > series_max)
      return fail(ErrorCode::usage, "a selector may match {} series: narrow it", series_max);
    for (const Metric& metric : metrics->second) {
      matched.push_back({id, metric.channel, labels});
      matched.back().labels.push_back({std::string(metric_label), metric.name});
      std::ranges::sort(matched.back().labels, {}, &Label::name);
    }
  }
  return matched;
}

}  // namespace freezeframe::web::prometheus
