#include "reader/summaries.h"

#include <algorithm>
#include <cmath>

#include "base/fail.h"
#include "base/scaling.h"
#include "reader/gatherer.h"

namespace freezeframe::reads {
namespace {

using Ask = std::function<Result<Answer>(const Question&)>;

// One group's sensors, in order.
class Feed {
 public:
  explicit Feed(Part part) : part_(std::move(part)) {}

  // Null at the end.
  Result<SensorSummary*> peek(const Ask& ask) {
    for (;;) {
      auto* page = std::get_if<SummaryAnswer>(&part_.answer.content.body);
      if (page == nullptr) return malformed(part_.answer);
      if (next_ < page->sensors.size()) {
        SensorSummary& summary = page->sensors[next_];
        if (summary.cells.size() != summary.windows.size() * summary.layout.size() ||
            summary.bad.size() != summary.windows.size() ||
            (!summary.integers.empty() && summary.integers.size() != summary.cells.size())) {
          return malformed(part_.answer);
        }
        return &summary;
      }
      if (!page->next) return nullptr;
      std::get<SummaryQuery>(part_.question.query).after = page->next;
      part_.answer = TRY(ask(part_.question));
      next_ = 0;
    }
  }

  void pop() { ++next_; }

 private:
  Part part_;
  std::size_t next_ = 0;
};

// Of a sensor that moved, so that two groups each have some of its windows.
SensorSummary join(const SensorSummary& a, const SensorSummary& b) {
  SensorSummary both{a.sensor, a.layout};
  std::ranges::set_union(a.windows, b.windows, std::back_inserter(both.windows));
  const std::size_t channels = a.layout.size();
  both.cells.resize(both.windows.size() * channels);
  both.bad.resize(both.windows.size());
  if (!a.integers.empty() && !b.integers.empty()) both.integers.resize(both.cells.size());
  for (const SensorSummary* share : {&a, &b}) {
    for (std::size_t own = 0; own < share->windows.size(); ++own) {
      const std::size_t window =
          std::ranges::lower_bound(both.windows, share->windows[own]) - both.windows.begin();
      both.bad.at(window) += share->bad[own];
      for (std::size_t channel = 0; channel < channels; ++channel) {
        const std::size_t from = own * channels + channel;
        const std::size_t to = window * channels + channel;
        both.cells.at(to).merge(share->cells[from]);
        if (!both.integers.empty()) both.integers[to].cover(share->integers[from]);
      }
    }
  }
  return both;
}

// A node has averaged the counts as plain numbers, which for an angle is right only if they do not
// wrap round.
Summary::Cell in_units(Summary::Cell cell, const Channel& channel) {
  const Scaler scaler(channel.scaling);
  cell = {cell.count, scaler.value_of(cell.min), scaler.value_of(cell.mean),
          scaler.value_of(cell.max)};
  if (channel.scaling.scale < 0) std::swap(cell.min, cell.max);
  const AngleUnit angle = channel.in_units().angle_unit();
  if (angle != AngleUnit::none && cell.max - cell.min >= full_turn(angle) / 2) cell.mean = NAN;
  return cell;
}

}  // namespace

Result<Summary> present(const SensorSummary& summary, const SummaryQuery& query,
                        const Choice& choice) {
  const Sensor* sensor = choice.narrowed->find(summary.sensor);
  if (sensor == nullptr || sensor->schema->layout != summary.layout)
    return not_as_stored(summary.sensor);
  std::vector<AngleUnit> angles;
  for (const Channel& channel : sensor->schema->channels) angles.push_back(channel.angle_unit());
  Summary result{.sensor = summary.sensor,
                 .bad = summary.bad,
                 .dataset = choice.shown,
                 .integers = summary.integers};
  for (const std::uint32_t window : summary.windows) {
    result.windows.push_back({query.edge(window), query.edge(window + 1)});
  }
  for (const Aggregate& cell : summary.cells) {
    const bool any = cell.min <= cell.max;
    const std::size_t place = result.cells.size() % angles.size();
    const AngleUnit angle = angles[place];
    const double mean = angle == AngleUnit::none ? cell.mean() : cell.mean_angle(angle);
    result.cells.push_back({cell.count, any ? cell.min : NAN, mean, any ? cell.max : NAN});
    const Channel& channel = sensor->schema->channels[place];
    if (channel.is_scaled() && choice.shown != choice.narrowed)
      result.cells.back() = in_units(result.cells.back(), channel);
  }
  return result;
}

Result<> merge_summaries(Parts parts, const Choice& choice, const Ask& ask,
                         const std::function<Result<>(const Summary&)>& each) {
  if (parts.empty()) return {};
  const SummaryQuery query = std::get<SummaryQuery>(parts.front().question.query);
  std::vector<Feed> feeds;
  for (Part& part : parts) feeds.emplace_back(std::move(part));

  for (;;) {
    std::optional<SensorId> least;
    for (Feed& feed : feeds) {
      const SensorSummary* head = TRY(feed.peek(ask));
      if (head != nullptr && (!least || head->sensor < *least)) least = head->sensor;
    }
    if (!least) return {};

    std::optional<SensorSummary> whole;
    for (Feed& feed : feeds) {
      SensorSummary* head = TRY(feed.peek(ask));
      if (head == nullptr || head->sensor != *least) continue;
      if (whole && whole->layout != head->layout) {
        return fail(ErrorCode::failed, "sensor {} has two sets of channels", raw(*least));
      }
      whole = whole ? join(*whole, *head) : std::move(*head);
      feed.pop();
    }
    TRY(each(TRY(present(*whole, query, choice))));
  }
}

}  // namespace freezeframe::reads
