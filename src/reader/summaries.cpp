#include "reader/summaries.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "base/codec.h"
#include "base/scaling.h"
#include "query/summary_parts.h"
#include "reader/gatherer.h"
#include "reader/page_sources.h"

namespace freezeframe::reads {
namespace {

// Further pages are asked of many replicas at once, or only one would be at work. Each takes about
// 4 MB, so no more than this many are on their way or held ahead: in all, and for each group.
constexpr std::size_t pages_ahead_max = 48;
constexpr std::size_t pages_ahead_of_a_group = 6;

// The sensors of one page, one at a time.
class SummaryPage {
 public:
  SummaryPage() = default;
  explicit SummaryPage(Answer answer) : answer_(std::move(answer)) {}

  // Returns false at the end.
  Result<bool> next(SensorSummary& into) {
    auto* page = std::get_if<SummaryAnswer>(&answer_.content.body);
    if (page == nullptr) return false;
    if (taken_ < page->sensors.size()) {
      into = std::move(page->sensors[taken_++]);
      return is_sound(into) ? Result<bool>(true) : malformed(answer_);
    }
    codec::Reader in(page->parts.span().subspan(offset_));
    if (in.at_end()) return false;
    in.get(into);
    if (!in.ok() || !is_sound(into)) return malformed(answer_);
    while (!in.at_end() && sensor_in(in) == into.sensor) {
      in.get(part_);
      if (!in.ok() || !is_sound(part_)) return malformed(answer_);
      TRY(storage::append_windows(into, part_));
    }
    offset_ = page->parts.size() - in.left();
    return is_sound(into) ? Result<bool>(true) : malformed(answer_);
  }

 private:
  static SensorId sensor_in(codec::Reader part) {
    part.take(sizeof(std::uint32_t));  // Its length.
    return part.next<SensorId>();
  }

  static bool is_sound(const SensorSummary& summary) {
    return summary.cells.size() == summary.windows.size() * summary.layout.size() &&
           summary.bad.size() == summary.windows.size() &&
           (summary.spared.empty() || summary.spared.size() == summary.cells.size()) &&
           (summary.integers.empty() || summary.integers.size() == summary.cells.size());
  }

  Answer answer_;
  std::size_t taken_ = 0;
  std::size_t offset_ = 0;
  SensorSummary part_;
};

// One group's sensors, in order. A full page shows how many fit one, so the rest are dealt into
// pieces of as many, which can be asked for together.
class SummaryFeed {
 public:
  SummaryFeed(Question question, const AskPage& ask)
      : question_(std::move(question)), ask_(ask), sources_(question_.roster) {}

  Result<> start(Answer answer) {
    TRY(open({*query().sensors}, std::move(answer)));
    return pop();
  }

  SensorSummary* head() { return has_head_ ? &head_ : nullptr; }

  Result<> pop() {
    while (!(has_head_ = TRY(page_.next(head_))) && !pieces_.empty()) {
      if (!pieces_.front().source) ask_for(pieces_.front());
      const Piece piece = std::move(pieces_.front());
      pieces_.pop_front();
      --ahead_;
      TRY(open(piece, TRY(piece.await())));
    }
    return {};
  }

  std::size_t pages_ahead() const { return ahead_; }

  // The first sensor of the piece that it would ask for next.
  std::optional<SensorId> wanted() const {
    if (ahead_ >= pages_ahead_of_a_group || ahead_ == pieces_.size()) return std::nullopt;
    return std::ranges::find(pieces_, std::optional<NodeId>(), &Piece::source)->sensors.front();
  }

  void ask_next() { ask_for(*std::ranges::find(pieces_, std::optional<NodeId>(), &Piece::source)); }

 private:
  struct Piece {
    std::vector<SensorId> sensors;
    std::optional<NodeId> source;  // Once it has been asked for.
    AwaitPage await;
  };

  const SummaryQuery& query() const { return std::get<SummaryQuery>(question_.query); }

  void ask_for(Piece& piece) {
    Question question = question_;
    auto& own = std::get<SummaryQuery>(question.query);
    own.sensors = piece.sensors;
    own.channels = plan_for(own.channels, piece.sensors);
    piece.source = sources_.choose();
    piece.await = ask_(question, *piece.source);
    ++ahead_;
  }

  Result<> open(const Piece& piece, Answer answer) {
    const auto* page = std::get_if<SummaryAnswer>(&answer.content.body);
    if (page == nullptr) return malformed(answer);
    sources_.on_answer(piece.source, answer.from);
    const std::vector<SensorId>& all = piece.sensors;
    const auto rest = page->next ? std::ranges::upper_bound(all, *page->next) : all.end();
    if (rest == all.begin() && rest != all.end()) return malformed(answer);
    auto place = pieces_.begin();
    for (auto first = rest; first != all.end(); ++place) {
      const auto last = first + std::min(rest - all.begin(), all.end() - first);
      place = pieces_.insert(place, {{std::exchange(first, last), last}});
    }
    page_ = SummaryPage(std::move(answer));
    return {};
  }

  Question question_;
  const AskPage& ask_;
  PageSources sources_;
  std::deque<Piece> pieces_;  // Those after the page at hand.
  std::size_t ahead_ = 0;     // So many of them have been asked for.
  SummaryPage page_;
  SensorSummary head_;
  bool has_head_ = false;
};

// The pieces that will be needed first go first.
void top_up(std::deque<SummaryFeed>& feeds) {
  std::size_t ahead = 0;
  for (const SummaryFeed& feed : feeds) ahead += feed.pages_ahead();
  for (; ahead < pages_ahead_max; ++ahead) {
    const auto first = std::ranges::min_element(feeds, {}, [](const SummaryFeed& feed) {
      return std::pair(!feed.wanted(), feed.wanted());
    });
    if (!first->wanted()) return;
    first->ask_next();
  }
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
  result.windows.reserve(summary.windows.size());
  result.cells.reserve(summary.cells.size());
  for (std::size_t place = 0; place < summary.windows.size(); ++place) {
    const std::uint32_t window = summary.windows[place];
    const bool follows = place > 0 && summary.windows[place - 1] + 1 == window;
    result.windows.push_back(
        {follows ? result.windows.back().to : query.edge(window), query.edge(window + 1)});
    for (std::size_t own = 0; own < angles.size(); ++own) {
      const Channel& channel = sensor->schema->channels[own];
      const std::size_t i = result.cells.size();
      Summary::Cell& cell = result.cells.emplace_back(
          in_units && channel.is_scaled()
              ? cell_in_units(summary.cells[i], channel.scaling, angles[own])
              : cell_of(summary.cells[i], angles[own]));
      cell.bad = summary.bad[place] - (summary.spared.empty() ? 0 : summary.spared[i]);
    }
  }
  return result;
}

Result<> merge_summaries(Parts parts, const Choice& choice, const AskPage& ask,
                         const std::function<Result<>(const Summary&)>& each) {
  if (parts.empty()) return {};
  const SummaryQuery query = std::get<SummaryQuery>(parts.front().question.query);
  std::deque<SummaryFeed> feeds;
  for (Part& part : parts)
    TRY(feeds.emplace_back(part.question, ask).start(std::move(part.answer)));

  for (std::vector<SummaryFeed*> least;; least.clear()) {
    top_up(feeds);
    for (SummaryFeed& feed : feeds) {
      const SensorSummary* head = feed.head();
      if (head == nullptr || (!least.empty() && head->sensor > least[0]->head()->sensor)) continue;
      if (!least.empty() && head->sensor < least[0]->head()->sensor) least.clear();
      least.push_back(&feed);
    }
    if (least.empty()) return {};

    SensorSummary& whole = *least[0]->head();
    for (SummaryFeed* other : std::span(least).subspan(1)) {
      if (whole.layout != other->head()->layout)
        return fail(ErrorCode::failed, "sensor {} has two sets of channels", raw(whole.sensor));
      whole = join(whole, *other->head());
    }
    TRY(each(TRY(present(whole, query, choice))));
    for (SummaryFeed* feed : least) TRY(feed->pop());
  }
}

}  // namespace freezeframe::reads
