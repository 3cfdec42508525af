#include "query/summary_grid.h"

#include "base/scaling.h"

namespace freezeframe::storage {
namespace {

// Where the values of one channel lie, from some row on.
struct ChannelValues {
  const std::uint8_t* first;
  std::size_t stride;
};

// `offset` is the channel's in a record.
ChannelValues channel_from(const Records& records, std::size_t row, std::size_t offset,
                           Field /*field*/) {
  return {records.values_of(row).data() + offset, records.values_of(row).size()};
}

ChannelValues channel_from(const RunColumns& run, std::size_t row, std::size_t offset,
                           Field field) {
  return {run.values.data() + offset * run.count + row * field.size, field.size};
}

void add_scaled_angles(Direction& direction, const ScaledAngle& angle, ChannelType type,
                       ChannelValues counts, std::size_t size) {
  const Scaler scaler(angle.scaling);
  std::vector<double> angles(size);
  for (std::size_t i = 0; i < size; ++i)
    angles[i] = scaler.value_of(number_at(counts.first + i * counts.stride, type));
  direction.add(angle.unit, ChannelType::float64,
                reinterpret_cast<const std::uint8_t*>(angles.data()), sizeof(double), size);
}

bool has_rounded_integers(const SensorTotals& totals, const ChannelRun& run) {
  for (std::uint32_t place = 0; place < totals.channels.size(); ++place) {
    const Aggregate& channel = totals.channels[place];
    if (totals.layout[place].type == ChannelType::int64 && channel.count > 0 &&
        (may_be_rounded(channel.min) || may_be_rounded(channel.max)) &&
        (run.picks.empty() || std::ranges::count(run.picks, place, &PickedChannel::channel) > 0)) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool tells_enough(const SensorTotals& totals, const ChannelRun& run) {
  if (has_rounded_integers(totals, run)) return false;
  return totals.bad && std::ranges::all_of(run.picks, [&](const PickedChannel& pick) {
           if (pick.quality && *totals.bad > 0) return false;
           const bool is_angle = pick.angle != AngleUnit::none || pick.scaled_angle;
           if (!is_angle || pick.channel >= totals.channels.size()) return true;
           const Aggregate& channel = totals.channels[pick.channel];
           return channel.count == 0 || (pick.angle == AngleUnit::radians && channel.direction);
         });
}

SummaryGrid::SummaryGrid(Layout stored, std::vector<PickedChannel> picks, std::uint32_t windows)
    : layout_(std::move(stored)),
      picks_(std::move(picks)),
      used_(windows),
      bad_(windows),
      cells_(windows * picks_.size()) {
  for (const Field& field : layout_) offsets_.push_back(offsets_.back() + field.size);
  const auto is_word = [this](std::size_t channel) {
    return channel < layout_.size() && layout_[channel].type == ChannelType::uint16;
  };
  for (auto& [channel, angle, quality, scaled_angle] : picks_) {
    // A plan comes from the network.
    if (quality && quality->word && !is_word(quality->word->channel)) quality.reset();
    if (!is_counts(layout_[channel].type)) scaled_angle.reset();
    if (layout_[channel].type == ChannelType::int64) integers_.resize(cells_.size());
    if (quality) spared_.resize(cells_.size());
  }
}

template <class Table>
void SummaryGrid::add_values(std::size_t place, const Table& records, std::size_t from,
                             std::size_t to) {
  const auto& [channel, angle, quality, scaled_angle] = pick_at(place);
  const ChannelType type = layout_[channel].type;
  const auto [values, stride] = channel_from(records, from, offsets_[channel], layout_[channel]);
  Aggregate& cell = cells_[place];
  if (angle != AngleUnit::none || scaled_angle) {
    if (!cell.direction) cell.direction.emplace();
    scaled_angle
        ? add_scaled_angles(*cell.direction, *scaled_angle, type, {values, stride}, to - from)
        : cell.direction->add(angle, type, values, stride, to - from);
  }
  for (std::size_t i = 0; type == ChannelType::int64 && i < to - from; ++i) {
    const auto value = load<std::int64_t>(values + i * stride);
    integers_[place].cover({value, value});
  }
  cell.add(type, values, stride, to - from);
}

// Adds the channel's good values among the records that are partly bad.
template <class Table>
void SummaryGrid::add_spared(std::size_t place, const Table& records, std::size_t from,
                             std::size_t to) {
  const std::optional<OwnQuality::Word>& word = pick_at(place).quality->word;
  const auto is_spared = [&](std::size_t row) {
    if (!is_partly_bad(records.flags[row])) return false;
    if (!word) return true;
    const auto at = channel_from(records, row, offsets_[word->channel], layout_[word->channel]);
    return !is_bad_quality(load<std::uint16_t>(at.first));
  };
  for (std::size_t end = from; from < to; from = ++end) {
    while (end < to && is_spared(end)) ++end;
    if (end > from) add_values(place, records, from, end);
    spared_[place] += end - from;
  }
}

template <class Table>
void SummaryGrid::add_rows(std::uint32_t window, const Table& records, std::size_t from,
                           std::size_t to) {
  used_[window] = true;
  const std::size_t start = window * picks_.size();
  const std::size_t bad = for_each_good_stretch(records, from, to, [&](auto first, auto last) {
    for (std::size_t i = 0; i < picks_.size(); ++i) add_values(start + i, records, first, last);
  });
  bad_[window] += bad;
  for (std::size_t i = 0; bad > 0 && i < picks_.size(); ++i) {
    if (picks_[i].quality) add_spared(start + i, records, from, to);
  }
}

void SummaryGrid::add(std::uint32_t window, const Records& records, std::size_t from,
                      std::size_t to) {
  add_rows(window, records, from, to);
}

void SummaryGrid::add(std::uint32_t window, const RunColumns& run, std::size_t from,
                      std::size_t to) {
  add_rows(window, run, from, to);
}

void SummaryGrid::add(std::uint32_t window, const SensorTotals& totals) {
  used_[window] = true;
  bad_[window] += *totals.bad;
  for (std::size_t place = window * picks_.size(); const PickedChannel& pick : picks_) {
    const Aggregate& own = totals.channels[pick.channel];
    cells_[place].merge(own);
    if (layout_[pick.channel].type == ChannelType::int64 && own.count > 0) {
      integers_[place].cover(
          {static_cast<std::int64_t>(own.min), static_cast<std::int64_t>(own.max)});
    }
    if (pick.angle == AngleUnit::none && !pick.scaled_angle) cells_[place].direction.reset();
    ++place;
  }
}

bool SummaryGrid::add_rollup_cell(std::size_t place, const RollupCell& own) {
  const PickedChannel& pick = pick_at(place);
  Aggregate& cell = cells_[place];
  std::optional<Direction> direction = cell.direction;
  if (pick.angle != AngleUnit::none && !direction) direction.emplace();
  if (pick.scaled_angle && own.totals.count > 0) return false;
  if (direction && own.totals.count > 0) {
    const std::optional<Direction>& more = own.direction_in(pick.angle);
    if (!more) return false;
    direction->merge(*more);
  }
  if (layout_[pick.channel].type == ChannelType::int64) integers_[place].cover(own.integers);
  cell.merge(own.totals);
  cell.direction = direction;
  return true;
}

bool SummaryGrid::add(std::uint32_t window, const RollupRow& rollup) {
  used_[window] = true;
  bad_[window] += rollup.bad;
  for (std::size_t place = window * picks_.size(); const PickedChannel& pick : picks_) {
    if (!add_rollup_cell(place, rollup.cells[pick.channel])) return false;
    for (const auto& [words, part] : rollup.partly_bad) {
      if (!pick.quality || (pick.quality->word && part.is_bad_in(pick.quality->word->channel)))
        continue;
      if (!add_rollup_cell(place, part.cells[pick.channel])) return false;
      spared_[place] += part.records;
    }
    ++place;
  }
  return true;
}

// Only a channel with a quality of its own can be good in a bad record.
void SummaryGrid::note_old_rollup(const RollupRow& rollup) {
  lacks_partly_bad_ |= rollup.bad > 0 && std::ranges::any_of(picks_, [](const PickedChannel& pick) {
                         return pick.quality.has_value();
                       });
}

SensorSummary SummaryGrid::finish(SensorId sensor, std::uint32_t first_window) {
  SensorSummary summary{sensor};
  for (const PickedChannel& pick : picks_) summary.layout.push_back(layout_[pick.channel]);
  for (std::uint32_t window = 0; window < used_.size(); ++window) {
    if (used_[window]) summary.windows.push_back(first_window + window);
  }
  const auto of_used_windows = [this](auto& all, std::size_t width) {
    std::size_t kept = 0;
    for (std::size_t i = 0; i < all.size(); ++i) {
      if (used_[i / width] && kept++ != i) all[kept - 1] = std::move(all[i]);
    }
    all.resize(kept);
    return std::move(all);
  };
  summary.bad = of_used_windows(bad_, 1);
  summary.cells = of_used_windows(cells_, picks_.size());
  summary.integers = of_used_windows(integers_, picks_.size());
  summary.spared = of_used_windows(spared_, picks_.size());
  summary.lacks_partly_bad = lacks_partly_bad_;
  return summary;
}

}  // namespace freezeframe::storage
