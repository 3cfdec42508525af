#include "reader/summaries.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/fail.h"
#include "base/scaling.h"
#include "reader/gatherer.h"

namespace freezeframe::reads {
namespace {

// Further pages are asked of many groups at once, or only one would be at work. Each takes up to
// 8 MB, so no more than this many are held ahead.
constexpr std::size_t pages_ahead_max = 48;

// One group's sensors, in order.
class Feed {
 public:
  explicit Feed(Question question) : question_(std::move(question)) {}

  Result<> take(Answer answer) {
    auto* page = std::get_if<SummaryAnswer>(&answer.content.body);
    const auto is_sound = [](const SensorSummary& summary) {
      return summary.cells.size() == summary.windows.size() * summary.layout.size() &&
             summary.bad.size() == summary.windows.size() &&
             (summary.spared.empty() || summary.spared.size() == summary.cells.size()) &&
             (summary.integers.empty() || summary.integers.size() == summary.cells.size());
    };
    if (page == nullptr || !std::ranges::all_of(page->sensors, is_sound)) return malformed(answer);
    std::get<SummaryQuery>(question_.query).after = page->next;
    if (!page->sensors.empty()) pages_.push_back(std::move(page->sensors));
    return {};
  }

  const Question& question() const { return question_; }
  // Empty once it has taken its last page.
  std::optional<SensorId> reached() const { return std::get<SummaryQuery>(question_.query).after; }
  bool is_dry() const { return pages_.empty() && reached(); }
  std::size_t pages_ahead() const { return std::max<std::size_t>(pages_.size(), 1) - 1; }

  SensorSummary* head() { return pages_.empty() ? nullptr : &pages_.front()[next_]; }
  void pop() {
    if (++next_ < pages_.front().size()) return;
    pages_.pop_front();
    next_ = 0;
  }

 private:
  Question question_;  // For its next page.
  std::deque<std::vector<SensorSummary>> pages_;
  std::size_t next_ = 0;
};

Result<> top_up(std::vector<Feed>& feeds, const AskPages& ask) {
  while (std::ranges::any_of(feeds, &Feed::is_dry)) {
    std::vector<Feed*> asked;
    std::size_t ahead = 0;
    for (Feed& feed : feeds) {
      if (feed.reached()) asked.push_back(&feed);
      ahead += feed.pages_ahead();
    }
    std::ranges::sort(asked, {},
                      [](Feed* feed) { return std::pair(!feed->is_dry(), feed->reached()); });
    asked.resize(std::min(asked.size(), 1 + pages_ahead_max - std::min(ahead, pages_ahead_max)));
    std::vector<Question> questions;
    std::ranges::transform(asked, std::back_inserter(questions), &Feed::question);
    std::vector<Answer> answers = TRY(ask(questions));
    for (std::size_t i = 0; i < asked.size(); ++i) TRY(asked[i]->take(std::move(answers[i])));
  }
  return {};
}

// Of a sensor that moved, so that two groups each have some of its windows.
SensorSummary join(const SensorSummary& a, const SensorSummary& b) {
  SensorSummary both{a.sensor, a.layout};
  both.lacks_partly_bad = a.lacks_partly_bad || b.lacks_partly_bad;
  std::ranges::set_union(a.windows, b.windows, std::back_inserter(both.windows));
  const std::size_t channels = a.layout.size();
  both.cells.resize(both.windows.size() * channels);
  both.bad.resize(both.windows.size());
  both.spared.resize(both.cells.size());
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
        if (!share->spared.empty()) both.spared[to] += share->spared[from];
        if (!both.integers.empty()) both.integers[to].cover(share->integers[from]);
      }
    }
  }
  return both;
}

Summary::Cell cell_of(const Aggregate& totals, AngleUnit angle) {
  const bool any = totals.min <= totals.max;
  const double mean = angle == AngleUnit::none ? totals.mean() : totals.mean_angle(angle);
  return {totals.count, any ? totals.min : NAN, mean, any ? totals.max : NAN};
}

// The totals are of counts, but their `direction` is of the angles that those stand for.
Summary::Cell cell_in_units(const Aggregate& totals, Scaling scaling, AngleUnit angle) {
  const Scaler scaler(scaling);
  Summary::Cell cell = cell_of(totals, AngleUnit::none);
  for (double* each : {&cell.min, &cell.mean, &cell.max}) *each = scaler.value_of(*each);
  if (scaling.scale < 0) std::swap(cell.min, cell.max);
  if (angle == AngleUnit::none) return cell;
  const Aggregate scaled{
      .count = cell.count, .min = cell.min, .max = cell.max, .direction = totals.direction};
  return cell_of(scaled, angle);
}

}  // namespace

Result<Summary> present(const SensorSummary& summary, const SummaryQuery& query,
                        const Choice& choice) {
  const Sensor* sensor = choice.narrowed->find(summary.sensor);
  if (sensor == nullptr || sensor->schema->layout != summary.layout)
    return not_as_stored(summary.sensor);
  std::vector<AngleUnit> angles;
  const bool in_units = choice.shown != choice.narrowed;
  for (const Channel& channel : sensor->schema->channels)
    angles.push_back(in_units ? channel.in_units().angle_unit() : channel.angle_unit());
  Summary result{.sensor = summary.sensor,
                 .bad = summary.bad,
                 .dataset = choice.shown,
                 .integers = summary.integers,
                 .lacks_partly_bad = summary.lacks_partly_bad};
  for (const std::uint32_t window : summary.windows) {
    result.windows.push_back({query.edge(window), query.edge(window + 1)});
  }
  for (std::size_t i = 0; i < summary.cells.size(); ++i) {
    const Channel& channel = sensor->schema->channels[i % angles.size()];
    const AngleUnit angle = angles[i % angles.size()];
    Summary::Cell& cell = result.cells.emplace_back(
        in_units && channel.is_scaled() ? cell_in_units(summary.cells[i], channel.scaling, angle)
                                        : cell_of(summary.cells[i], angle));
    cell.bad = summary.bad[i / angles.size()] - (summary.spared.empty() ? 0 : summary.spared[i]);
  }
  return result;
}

Result<> merge_summaries(Parts parts, const Choice& choice, const AskPages& ask,
                         const std::function<Result<>(const Summary&)>& each) {
  if (parts.empty()) return {};
  const SummaryQuery query = std::get<SummaryQuery>(parts.front().question.query);
  std::vector<Feed> feeds;
  for (Part& part : parts) TRY(feeds.emplace_back(part.question).take(std::move(part.answer)));

  for (;;) {
    TRY(top_up(feeds, ask));
    std::optional<SensorId> least;
    for (Feed& feed : feeds) {
      const SensorSummary* head = feed.head();
      if (head != nullptr && (!least || head->sensor < *least)) least = head->sensor;
    }
    if (!least) return {};

    std::optional<SensorSummary> whole;
    for (Feed& feed : feeds) {
      SensorSummary* head = feed.head();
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
