// Any bytes are a remote read or a refusal, and any remote read has a sound plan and matches.
#include <snappy.h>

#include "base/check.h"
#include "web/prometheus/labels.h"
#include "web/prometheus/plan.h"

using namespace freezeframe;
using namespace freezeframe::web::prometheus;

namespace {

CatalogView one_sensor() {
  auto schema = std::make_shared<Schema>();
  schema->channels.push_back({.name = "VA.mag"});
  auto dataset = std::make_shared<Dataset>();
  dataset->sensors.push_back({.name = "a", .schema = schema, .tags = {{"kv", "400"}}});
  return {dataset, {SensorId{0}}};
}

void check_plan(const Selector& selector, const Plan& plan) {
  CHECK(plan.start >= selector.start && plan.end <= selector.end, "it keeps to its span");
  if (!plan.steps) return;
  const std::int64_t count = plan.steps->count_through(plan.end);
  CHECK(count == 0 || plan.steps->instant(count - 1) <= plan.end, "no step is past the end");
  CHECK(plan.steps->instant(count) > plan.end, "no step is left out");
}

void check_request(std::string_view body) {
  static const CatalogView view = one_sensor();
  for (const Selector& selector : parse_request(body).value_or(std::vector<Selector>())) {
    const auto matched = match_channels(view, selector.matchers);
    CHECK(!matched || matched->size() <= 1, "a channel is one series");
    for (const bool thins : {false, true}) check_plan(selector, plan_for(selector, 5, thins));
  }
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  check_request(text);
  std::string packed;
  snappy::Compress(text.data(), text.size(), &packed);
  check_request(packed);
  return 0;
}
