#include "client/derive/program.h"

#include <boost/hof/match.hpp>
#include <numbers>

#include "base/numbers.h"

namespace freezeframe::derive {
namespace {

Value value_in(const Record& record, const step::Load& channel) {
  const Value value = number_at(&record.values[channel.offset], channel.type);
  const bool counts = is_good(channel.quality, record.flags, record.values) ||
                      (channel.quality && channel.quality->is_word);
  return counts && !is_missing(value) ? value : missing;
}

// The samples are evenly spaced by the sensor's own clock, whose correction may change within a
// cycle. So the phasor is found by that clock, and then turned by the last correction.
Value add_to_phasor(CycleMean& mean, const Cycle& cycle, const Record& record, Value sample) {
  const Instant own{record.time.time_since_epoch()};
  const Value turn = cycle.turn_at(own);
  const Value phasor = mean.add(cycle, record.time, sample.real() * std::numbers::sqrt2 * turn);
  if (own == record.stamp.instant || (record.flags & flag::leap_second) != 0) return phasor;
  return phasor * std::conj(turn) * cycle.turn_at(record.stamp.instant);
}

}  // namespace

void Machine::run(const Record& record, std::span<const Referred> others) {
  std::size_t means = 0;
  const auto result_of = boost::hof::match(
      [](const Value& constant) { return constant; },
      [&](const step::Load& channel) { return value_in(record, channel); },
      [&](const step::Flag& flag) { return Value((record.flags & flag.mask) != 0 ? 1 : 0); },
      [&](const step::Call& each) {
        return call(*each.function, values_[each.first], values_[each.second]);
      },
      [&](const step::Mean& mean) {
        if (means == means_.size()) means_.emplace_back();
        CycleMean& kept = means_[means++];
        return mean.is_phasor ? add_to_phasor(kept, *mean.cycle, record, values_[mean.of])
                              : kept.add(*mean.cycle, record.time, values_[mean.of]);
      },
      [&](const step::Other& other) {
        const Referred& latest = others[other.reference];
        // Times are uneven, and a report that is lost must not be made up by the one before.
        const Duration margin = std::min(latest.period, other.own_period) / 100;
        return record.stamp.instant < latest.stale_at - margin ? latest.value : missing;
      });
  for (std::size_t slot = 0; slot < values_.size(); ++slot)
    values_[slot] = std::visit(result_of, program_->steps[slot]);
}

}  // namespace freezeframe::derive
