#include "gateway/passed_names.h"

#include "gateway/clock/clock_doubts.h"
#include "wire/name_mark.h"

namespace freezeframe::gateway {
namespace {

// A writer that is in touch fetches the catalogue each second, and at once if a group has news.
constexpr Duration fetched_within = 1200ms;
constexpr Duration news_fetched_within = 250ms;

// A run may start from a copy of the catalogue that is so old, beyond its grace.
constexpr Duration copy_age_max = 3s;

// An untimed record that still waits may be stamped at any later instant, so its span must go on.
constexpr Duration doubted_ahead_min = 2s;
constexpr Duration doubted_ahead_max = 10min;

}  // namespace

void PassedNames::for_each_loss(std::uint64_t since,
                                const std::function<void(const LabelChange&)>& visit) const {
  const Dataset& dataset = *context_.dataset;
  const NameChanges& names = dataset.name_changes;
  std::set<SensorId> losers;
  for (const NameChanges::Passed& passed : names.passed) {
    if (passed.version > since) losers.insert(passed.former);
  }
  const bool may_be_any = names.unlisted_version > since;
  if (losers.empty() && !may_be_any) return;
  // A name goes on meaning a sensor that was renamed, so that change itself may be an old one.
  std::set<SensorId> seen;
  for (std::size_t place = dataset.label_changes.size(); place-- > 0;) {
    const LabelChange& change = dataset.label_changes[place];
    const Sensor* sensor = dataset.find(change.sensor);
    if (sensor == nullptr || sensor->name == change.before.name) continue;
    const bool is_latest = seen.insert(change.sensor).second;
    if (change.version > since ? may_be_any || losers.contains(change.sensor)
                               : is_latest && losers.contains(change.sensor))
      visit(change);
  }
}

Instant PassedNames::unsure_from() const {
  if (answered_at_ != long_ago) return context_.clock_at(answered_at_);
  return std::min(remains_from_,
                  context_.clock_at(context_.started_at) - context_.grace() - copy_age_max);
}

void PassedNames::on_catalog(std::uint64_t before) {
  const Uptime now = context_.now.steady;
  if (now >= answered_at_ + fetched_within || behind_since_ <= now - news_fetched_within) {
    for_each_loss(before, [this](const LabelChange& change) {
      if (!refused_.contains(change.sensor))
        doubt(change.sensor, std::max(unsure_from(), change.asked_at));
    });
  }
  if (context_.dataset->settings_version >= version_asked_for_) behind_since_ = never;
}

void PassedNames::on_remains(const Spool::Remains& remains) {
  remains_from_ = std::min(remains_from_, remains.heard_after);
  for (const auto& [version, written] : remains.last_written) {
    for_each_loss(version, [&, &written = written](const LabelChange& change) {
      if (remains.sensors.contains(change.sensor) &&
          written > change.asked_at + news_fetched_within)
        doubt(change.sensor, std::max(remains.heard_after, change.asked_at));
    });
  }
}

void PassedNames::review() {
  // A caller may have looked a name up just before the new catalogue came.
  if (behind_since_ == never && context_.now.steady >= answered_at_ + news_fetched_within)
    refused_.clear();
  for (const auto& [group, writer] : writers_) {
    if (!writer.stream().opened()) continue;
    const Settings& shown = writer.stream().writer()->config()->settings;
    if (shown.labels_version <= context_.dataset->settings_version) continue;
    if (shown.labels_version > version_asked_for_) {
      version_asked_for_ = shown.labels_version;
      if (behind_since_ == never || answered_at_ > behind_since_)
        behind_since_ = context_.now.steady;
      context_.log({Event::Kind::catalog_needed});
    }
    // A directory that answers with less has lost those changes.
    if (answered_at_ - news_fetched_within > behind_since_) {
      refused_.clear();
    } else if (shown.name_changes && behind_since_ <= context_.now.steady - news_fetched_within) {
      heed(*shown.name_changes);
    }
  }
  renew_doubts();
}

// If it is not the name that this catalogue gives the sensor, only some callers may be using it.
void PassedNames::heed(const NameChanges& shown) {
  for (const NameChanges::Passed& passed : shown.passed) {
    if (passed.version <= context_.dataset->settings_version || refused_.contains(passed.former) ||
        writer_with(passed.former) == nullptr)
      continue;
    const std::string& name = context_.dataset->find(passed.former)->name;
    doubt(passed.former, unsure_from());
    if (mark_of_name(name) != passed.name_mark) continue;
    refused_[passed.former] = fmt::format(
        "this writer cannot reach the directory, and its '{}' has since been replaced", name);
  }
}

const GroupWriter* PassedNames::writer_with(SensorId sensor) const {
  const auto found = std::ranges::find_if(writers_, [sensor](const auto& each) {
    return each.second.sensors().find_here(sensor).has_value();
  });
  return found != writers_.end() ? &found->second : nullptr;
}

void PassedNames::doubt(SensorId sensor, Instant from) {
  const GroupWriter* writer = writer_with(sensor);
  if (writer == nullptr) return;
  from -= context_.dataset->longest_lateness() + context_.dataset->max_skew;
  const Sensors& sensors = writer->sensors();
  if (writer->oldest_pending() == never && sensors.latest_stamp(*sensors.find(sensor)) < from)
    return;
  const Uptime now = context_.now.steady;
  const auto [entry, is_new] = doubts_.try_emplace(sensor, Doubt{end_of_time, {}, now});
  Doubt& own = entry->second;
  own.found_at = now;
  if (own.from <= from) return;
  own.from = from;
  own.to = context_.clock + doubted_ahead_min;
  if (is_new) context_.log({.kind = Event::Kind::name_passed, .sensor = sensor});
  context_.clock_doubts->add({sensor, own.from, own.to}, beginning_of_time);
}

void PassedNames::renew_doubts() {
  for (auto entry = doubts_.begin(); entry != doubts_.end();) {
    auto& [sensor, own] = *entry;
    const Duration ahead =
        std::clamp(context_.clock - own.from, doubted_ahead_min, doubted_ahead_max);
    const Instant needed_at = own.to - context_.dataset->max_skew;
    if (context_.clock + doubted_ahead_min / 2 < needed_at) {
      ++entry;
    } else if (writer_with(sensor)->oldest_pending() > own.found_at) {
      entry = doubts_.erase(entry);
    } else {
      own.to = context_.clock + ahead + doubted_ahead_min;
      context_.clock_doubts->add({sensor, own.from, own.to}, needed_at);
      ++entry;
    }
  }
}

const std::string* PassedNames::refusal_of(SensorId sensor) const {
  const auto found = refused_.find(sensor);
  return found != refused_.end() ? &found->second : nullptr;
}

}  // namespace freezeframe::gateway
