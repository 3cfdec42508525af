#include "devices/past_successions.h"

#include "devices/timing.h"
#include "formats/c37/data.h"
#include "formats/recording.h"
#include "reader/choice.h"
#include "runtime/monitoring/log.h"
#include "runtime/threads.h"

namespace freezeframe::devices {
namespace {

// Whether nothing says that some of them are different PMUs.
bool may_be_one_pmu(const Dataset& dataset, const Lookalikes& set) {
  return std::ranges::none_of(set, [&](SensorId id) {
    const std::vector<Tag>& tags = dataset.find(id)->tags;
    return formats::tag_in(tags, follows_tag) == follows_none ||
           !formats::tag_in(tags, beside_tag).empty() ||
           !formats::tag_in(tags, formats::c37::twins_tag).empty();
  });
}

}  // namespace

PastSuccessions::PastSuccessions(std::string cluster_file, const GatewaySettings& settings,
                                 std::set<std::string> names, Admin& admin)
    : cluster_file_(std::move(cluster_file)),
      settings_(settings),
      dataset_(settings.dataset),
      names_(std::move(names)),
      admin_(admin),
      look_every_(timing::look_for_successors_min) {}

void PastSuccessions::step(const Catalog& catalog) {
  if (reading_.valid()) {
    if (reading_.wait_for(0s) != std::future_status::ready) return;
    for (const auto& [set, order] : reading_.get()) {
      if (order == Order::other || (order == Order::one_after_another && tag(set)))
        judged_.insert(set);
    }
    look_at_ = steady_now() + look_every_;
    look_every_ = std::min(2 * look_every_, timing::look_for_successors_max);
  }
  // The other gateway of a pair may make one at any time.
  const Dataset* dataset = catalog.find(dataset_);
  if (steady_now() < look_at_ || dataset == nullptr || dataset->sensors.held() == sensors_seen_)
    return;
  look_at_ = steady_now() + timing::look_for_successors_min;
  std::vector<SensorId> own;
  for (const Sensor* sensor : SensorChooser(*dataset, settings_, names_).own_sensors_from(""))
    own.push_back(sensor->id);
  std::ranges::sort(own);
  std::vector<Lookalikes> sets = unsettled_lookalikes(*dataset, own);
  std::erase_if(sets, [&](const Lookalikes& set) {
    return judged_.contains(set) || !may_be_one_pmu(*dataset, set);
  });
  if (sets.empty()) {
    sensors_seen_ = dataset->sensors.held();
    look_every_ = timing::look_for_successors_min;
  } else {
    reading_ = in_background(&PastSuccessions::read_orders, this, std::move(sets));
  }
}

// It gives up at an outage, since a stop waits for it.
PastSuccessions::Findings PastSuccessions::read_orders(const std::vector<Lookalikes>& sets) {
  Findings findings;
  for (const Lookalikes& set : sets) {
    const Result<Order> order = read_order(set);
    if (!order && !reads::is_gone(order)) break;
    findings.emplace_back(set, order.value_or(Order::other));
  }
  return findings;
}

Result<PastSuccessions::Order> PastSuccessions::read_order(const Lookalikes& set) {
  if (!reader_) reader_ = TRY(Reader::connect(cluster_file_, dataset_, 1, CatalogUse::minimal));
  reader_->fetch_dataset();
  const Instant stable = TRY(stable_for(*reader_, set));
  Instant former_end = beginning_of_time;
  for (const SensorId id : set) {
    const Instant end = TRY(last_stamp_of(*reader_, {id}, stable));
    if (end == beginning_of_time) return Order::unknown;
    if (id != set.front() && TRY(last_stamp_of(*reader_, {id}, former_end)) != beginning_of_time)
      return Order::other;
    former_end = end;
  }
  return Order::one_after_another;
}

Result<> PastSuccessions::tag(const Lookalikes& set) {
  const CatalogPtr catalog = TRY(admin_.catalog(directory::timing::brief_wait));
  if (admin_.stale()) return fail(ErrorCode::unavailable, "the directory does not answer");
  const Dataset& dataset = *TRY(catalog->dataset(dataset_));
  if (dataset.find(set.back()) == nullptr || !may_be_one_pmu(dataset, set)) return {};
  std::vector<SensorSpec> specs;
  SensorId former = set.front();
  for (const SensorId id : std::span(set).subspan(1)) {
    const Sensor& sensor = *dataset.find(id);
    if (sensor.retired) continue;
    if (formats::tag_in(sensor.tags, follows_tag).empty()) {
      specs.push_back({sensor.name, sensor.schema->channels, sensor.tags});
      specs.back().tags.push_back({std::string(follows_tag), std::to_string(raw(former))});
    }
    former = id;
  }
  if (!specs.empty()) TRY(admin_.register_sensors(dataset_, specs, 0, &dataset));
  for (const SensorSpec& spec : specs)
    log_event(Level::info, "successor_tagged", {{"sensor", spec.name}});
  return {};
}

}  // namespace freezeframe::devices
