#include "wire/channel_plan.h"

#include <algorithm>
#include <map>

#include "base/columns.h"

namespace freezeframe {
namespace {

// How the records of one run and one layout are cut down.
struct Cut {
  struct Piece {
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  std::uint32_t layout = 0;
  std::vector<Piece> pieces;
};

Cut cut_for(const ChannelRun& run, const Layout& layout, Records& into) {
  std::vector<std::size_t> offsets{0};
  for (const Field& field : layout) offsets.push_back(offsets.back() + field.size);
  Cut cut;
  Layout kept;
  for (const PickedChannel& pick : picks_in(run, layout)) {
    kept.push_back(layout[pick.channel]);
    cut.pieces.push_back({offsets[pick.channel], kept.back().size});
  }
  cut.layout = into.intern(kept);
  return cut;
}

}  // namespace

const ChannelRun& run_for(const ChannelPlan& plan, SensorId sensor) {
  static const ChannelRun whole;
  const auto next = std::ranges::upper_bound(plan, sensor, {}, &ChannelRun::first);
  return next == plan.begin() ? whole : *std::prev(next);
}

ChannelPlan plan_for(const ChannelPlan& plan, std::span<const SensorId> sensors) {
  ChannelPlan needed;
  if (plan.empty()) return needed;
  const ChannelRun* last = nullptr;
  for (const SensorId sensor : sensors) {
    const ChannelRun* run = &run_for(plan, sensor);
    if (std::exchange(last, run) != run) needed.push_back(*run);
  }
  return needed;
}

// A plan comes from the network, so its picks may lie outside the layout, or repeat.
std::vector<PickedChannel> picks_in(const ChannelRun& run, const Layout& layout) {
  std::vector<PickedChannel> picks;
  for (const PickedChannel& pick : run.picks) {
    if (pick.channel < layout.size() && (picks.empty() || pick.channel > picks.back().channel)) {
      picks.push_back(pick);
    }
  }
  for (std::uint32_t channel = 0; run.picks.empty() && channel < layout.size(); ++channel) {
    picks.push_back({channel});
  }
  return picks;
}

bool has_thresholds(const ChannelPlan& plan) {
  return std::ranges::any_of(plan, [](const ChannelRun& run) { return !run.thresholds.empty(); });
}

Records with_picked_channels(const Records& records, const ChannelPlan& plan) {
  Records picked;
  for_each_plain_column([&](auto column) { picked.*column = records.*column; });
  picked.layout.resize(records.size());
  picked.offset.resize(records.size());
  picked.values.resize(records.values.size());
  std::map<std::pair<const ChannelRun*, std::uint32_t>, Cut> cuts;
  auto cut = cuts.end();
  std::size_t written = 0;
  for (std::size_t row = 0; row < records.size(); ++row) {
    const std::pair kind(&run_for(plan, records.sensor[row]), records.layout[row]);
    if (cut == cuts.end() || cut->first != kind) cut = cuts.find(kind);
    if (cut == cuts.end()) {
      cut = cuts.emplace(kind, cut_for(*kind.first, records.layouts[kind.second], picked)).first;
    }
    picked.layout[row] = cut->second.layout;
    picked.offset[row] = written;
    for (const auto& [offset, size] : cut->second.pieces) {
      std::copy_n(records.values.data() + records.offset[row] + offset, size,
                  picked.values.data() + written);
      written += size;
    }
  }
  picked.values.resize(written);
  return picked;
}

bool ThresholdStates::would_stand(std::span<const Aggregate> channels, bool omits_bad) const {
  for (std::size_t index = 0; index < met_.size(); ++index) {
    const Threshold& threshold = thresholds_[index];
    if (threshold.channel >= channels.size() || (omits_bad && threshold.quality)) return false;
    const Aggregate& channel = channels[threshold.channel];
    const auto stands_at = [&](double bound) {
      return !threshold.needs_integer(bound) && met_[index] == threshold.is_met_by(bound);
    };
    if (channel.count > 0 && !(stands_at(channel.min) && stands_at(channel.max))) return false;
  }
  return true;
}

void ThresholdStates::fill_from(const ThresholdStates& earlier) {
  for (std::size_t index = 0; index < met_.size(); ++index) {
    if (!met_[index]) met_[index] = earlier.met_[index];
  }
}

bool ThresholdStates::all_known() const {
  return std::ranges::all_of(met_, &std::optional<bool>::has_value);
}

std::vector<Threshold> ThresholdStates::unknown() const {
  std::vector<Threshold> thresholds;
  for (std::size_t index = 0; index < met_.size(); ++index) {
    if (!met_[index]) thresholds.push_back(thresholds_[index]);
  }
  return thresholds;
}

void ThresholdStates::forget() { std::ranges::fill(met_, std::nullopt); }

}  // namespace freezeframe
