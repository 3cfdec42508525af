#include "client/derive/program.h"

#include <boost/hof/match.hpp>
#include <numbers>

#include "base/numbers.h"
#include "formats/iec61850/stream.h"

namespace freezeframe::derive {
namespace {

// A merging unit with no voltage transformer still has good currents.
bool is_good(const step::Load& channel, const Record& record) {
  namespace iec61850 = formats::iec61850;
  if ((record.flags & flag::bad_data) == 0 || channel.is_quality) return true;
  const bool is_for_a_quality = iec61850::is_bad(record.flags >> flag::device_shift);
  constexpr std::uint32_t silence = iec61850::status::silent | iec61850::status::observed;
  return channel.quality_at && is_for_a_quality && (record.flags & silence) != silence &&
         !iec61850::is_bad(load<std::uint16_t>(&record.values[*channel.quality_at]));
}

}  // namespace

void Machine::run(const Record& record, std::span<const Referred> others) {
  std::size_t means = 0;
  const auto result_of = boost::hof::match(
      [](const Value& constant) { return constant; },
      [&](const step::Load& channel) {
        const Value value = number_at(&record.values[channel.offset], channel.type);
        return is_good(channel, record) && !is_missing(value) ? value : missing;
      },
      [&](const step::Flag& flag) { return Value((record.flags & flag.mask) != 0 ? 1 : 0); },
      [&](const step::Call& each) {
        return call(*each.function, values_[each.first], values_[each.second]);
      },
      [&](const step::Mean& mean) {
        if (means == means_.size()) means_.emplace_back();
        Value sample = values_[mean.of];
        if (mean.is_phasor)
          sample = sample.real() * std::numbers::sqrt2 * mean.cycle->turn_at(record.stamp.instant);
        return means_[means++].add(*mean.cycle, record.time, sample);
      },
      [&](const step::Other& other) {
        const Referred& latest = others[other.reference];
        return record.stamp.instant < latest.stale_at ? latest.value : missing;
      });
  for (std::size_t slot = 0; slot < values_.size(); ++slot)
    values_[slot] = std::visit(result_of, program_->steps[slot]);
}

}  // namespace freezeframe::derive
