#include "client/gateway_rejections.h"

#include <fmt/core.h>

#include "text/time_text.h"
#include "wire/frame_keys.h"

namespace freezeframe::gateway {
namespace {

// Ids that were never registered could otherwise grow the tally without bound.
constexpr std::size_t sensors_max = 1 << 16;

std::string remedy_for_late(const Rejection& rejection, const Dataset& dataset) {
  const Sensor* sensor = dataset.find(rejection.key.sensor);
  const std::string_view its_class =
      sensor != nullptr ? dataset.class_of(sensor->group) : default_class;
  const Duration lateness = dataset.lateness_of_class(its_class).value_or(Duration());
  const Duration behind = rejection.seal - rejection.base;
  if (rejection.path_delay && *rejection.path_delay <= lateness) {
    return "it is in the late log. Its path is within the lateness, so no setting needs a change: "
           "its gateway was starting, or was held up";
  }
  if ((rejection.flags & (flag::unlocked | flag::corrected)) == flag::unlocked) {
    return "its clock is unlocked, and is corrected only after a spell of steady arrivals and if "
           "it is off by less than the gateway's limit; if this goes on, set the clock";
  }
  if (!rejection.path_delay && rejection.base + lateness > rejection.now) {
    return "it is within the lateness, but the frontier waits only for a writer that is running: "
           "keep one open, or leave the time out. If the record is from before its class was made "
           "or its lateness was raised, no setting needs a change";
  }
  if (behind > std::chrono::minutes(1)) {
    return "set the sensor's clock, leave the time out, or load old records into an archive with "
           "`import`";
  }
  const auto needed = std::chrono::ceil<std::chrono::milliseconds>(
      rejection.path_delay.value_or(lateness + behind) * 3 / 2);
  return fmt::format(
      "if its path is that slow, run `dataset set {}{} --lateness {}`{}{}", dataset.name,
      its_class == default_class ? "" : fmt::format(" --class {}", its_class),
      format_duration(needed),
      (rejection.flags & flag::corrected) != 0
          ? ""
          : "; if its clock is slow, set it or have it tracked",
      rejection.path_delay
          ? ""
          : "; if this writer began the sensor while nodes were out, no setting needs a change");
}

}  // namespace

Rejection::Rejection(const Verdicts& verdicts, std::size_t row)
    : verdict(verdicts.verdicts[row]),
      key(verdicts.records[row].key),
      time(verdicts.records.time[row]),
      base(verdicts.records.stamp[row]),
      seal(std::max(verdicts.seal, base)),
      flags(verdicts.records.flags[row]),
      why(verdicts.why) {}

std::string explain(const Rejection& rejection, const Dataset& dataset) {
  const Sensor* sensor = dataset.find(rejection.key.sensor);
  const std::string name =
      sensor != nullptr ? sensor->name : fmt::format("sensor {}", raw(rejection.key.sensor));
  const auto record = [&] { return fmt::format("{} at {}", name, format_instant(rejection.base)); };
  const auto key = [&] {
    return fmt::format("{} session {} seq {}", name, rejection.key.session, rejection.key.seq);
  };
  switch (rejection.verdict) {
    case Verdict::saved:
      return record() + " is saved";
    case Verdict::late:
      return fmt::format("{} is {} behind the seal, so that instant is final: {}", record(),
                         describe_duration(rejection.seal - rejection.base),
                         remedy_for_late(rejection, dataset));
    case Verdict::future:
      return fmt::format(
          "{} is more than {} ahead of the gateway's clock: set the sensor's clock, or leave the "
          "time out",
          record(), describe_duration(dataset.max_skew));
    case Verdict::out_of_order:
      return fmt::format(
          "{} would be stamped after a record with a higher number: start a new session when the "
          "count restarts",
          key());
    case Verdict::cause_rejected:
      return fmt::format(
          "{} names a cause that was rejected, or was not saved in {} in time: retry the cause "
          "under its own key, and if that is rejected write it anew and name its new token",
          record(), dataset.name);
    case Verdict::conflict:
      if (is_content_key(rejection.key)) {
        return fmt::format(
            "{} has the time of an earlier frame with other values, which stand: `late --all` "
            "shows it; check the device's clock",
            record());
      }
      // As line protocol has it, where the sender cannot choose a key.
      if (rejection.key.session == 0 &&
          std::cmp_equal(rejection.key.seq, rejection.time.time_since_epoch().count())) {
        return fmt::format(
            "{} has the timestamp of an earlier, different value, which stands: send finer "
            "timestamps, or tell the series apart by a tag",
            record());
      }
      return fmt::format(
          "{} was written before with another time or other values, which stand: give a new record "
          "a new seq or session",
          key());
    case Verdict::overloaded:
      return fmt::format("{}: {}; see `status`, and write it again", name, rejection.why);
    case Verdict::unknown:
      return fmt::format("{} may have been saved before, and is not saved again: {}", key(),
                         rejection.why);
    case Verdict::invalid:
      break;
  }
  return fmt::format("{}: {}", name, rejection.why);
}

void RejectionTally::add(const Verdicts& verdicts, Instant now) {
  if (!verdicts.repeats && verdicts.verdicts[0] == Verdict::saved) return;
  for (std::size_t row = 0; row < verdicts.size(); ++row) {
    if (verdicts.repeats && verdicts.verdicts[row] != Verdict::conflict) continue;
    const SensorId sensor = verdicts.records.sensor[row];
    if (sensors_.size() >= sensors_max && !sensors_.contains(sensor)) continue;
    Entry& entry = sensors_[sensor];
    // Of a backlog's, one in each turn will do.
    if (entry.count++ == 0 || entry.at != now) entry.latest = Rejection(verdicts, row);
    entry.at = now;
  }
}

std::vector<RejectionReport> RejectionTally::report(const Dataset& dataset,
                                                    const PathDelay& path_delay) const {
  std::vector<RejectionReport> reports;
  for (const auto& [sensor, entry] : sensors_) {
    if (dataset.find(sensor) == nullptr) continue;
    Rejection latest = entry.latest;
    latest.now = entry.at;
    latest.path_delay = path_delay(sensor);
    reports.push_back({sensor, latest.verdict, entry.count, entry.at, explain(latest, dataset)});
  }
  std::ranges::sort(reports, {}, &RejectionReport::sensor);
  return reports;
}

}  // namespace freezeframe::gateway
