#include "frontend/silences_in_series.h"

#include "client/read_options.h"
#include "frontend/sources.h"
#include "runtime/clock.h"

namespace freezeframe {
namespace {

constexpr Duration check_every = 250ms;
constexpr Duration check_wait = 1s;

Result<Gaps> find_silences(Reader& reader, Instant from, Instant to, const ReadOptions& read,
                           const std::vector<std::string>& conditions) {
  const ReadOptions options = sources_of(reader, to, read, conditions);
  CatalogView view = TRY(reader.catalog_at(to, options));
  std::erase_if(view.sensors, [&](SensorId id) { return view.dataset->find(id)->timing.rate > 0; });
  if (view.sensors.empty()) return Gaps();
  return reader.gaps(from, to, reads::narrowed_to(std::move(view.sensors), options),
                     {.late_log = GapEffort::LateLog::glance, .budget = check_wait});
}

}  // namespace

SilencesInSeries::SilencesInSeries(Reader& reader, ReadOptions options, std::optional<Instant> from,
                                   std::vector<std::string> conditions)
    : reader_(reader),
      options_(std::move(options)),
      conditions_(std::move(conditions)),
      checked_through_(from) {
  options_.wait = check_wait;
  options_.allows_unmatched = true;
}

bool SilencesInSeries::has_rateless_sensors() {
  if (auto latest = reader_.dataset(); latest != dataset_) {
    dataset_ = std::move(latest);
    has_rateless_ = !dataset_->archive &&
                    std::any_of(dataset_->sensors.begin(), dataset_->sensors.end(),
                                [](const Sensor& sensor) { return sensor.timing.rate == 0; });
  }
  return has_rateless_;
}

GapNotice SilencesInSeries::news_through(Instant at) {
  GapNotice news{std::vector<std::string>()};
  reached_ = at;
  if (!checked_through_) checked_through_ = at - 1ns;
  const Uptime now = steady_now();
  // The next call is then too far off for the news to wait for it.
  const bool is_slow = now >= called_at_ + check_every;
  const auto take_within = [&](Duration wait) {
    if (check_.valid() && check_.wait_for(wait) != std::future_status::timeout) take_check(news);
  };
  take_within({});
  if (!check_.valid() && now >= started_at_ + check_every) {
    start_check();
    if (is_slow) take_within(check_every);
  }
  called_at_ = steady_now();
  return news;
}

GapNotice SilencesInSeries::last_news() {
  GapNotice news{std::vector<std::string>()};
  if (check_.valid()) take_check(news);
  if (checked_through_) start_check();
  if (check_.valid()) take_check(news);
  return news;
}

void SilencesInSeries::start_check() {
  started_at_ = steady_now();
  if (!has_rateless_sensors()) checked_through_ = reached_;
  if (reached_ <= checked_through_) return;
  checking_through_ = reached_;
  // If no thread can be started, it runs when it is taken.
  check_ = std::async(std::launch::async | std::launch::deferred, find_silences, std::ref(reader_),
                      *checked_through_, reached_, options_, conditions_);
}

void SilencesInSeries::take_check(GapNotice& news) {
  const Result<Gaps> found = check_.get();
  const bool had_failed = std::exchange(has_failed_, !found);
  if (!found) {
    // The span is asked for again, with more, unless it is gone.
    if (reads::is_gone(found)) checked_through_ = checking_through_;
    if (!had_failed && news.sensors && news.sensors->empty()) news = {.why_not = found.error()};
    return;
  }
  if (!news.sensors) news.sensors.emplace();
  std::set<SensorId> named;
  std::set<SensorId> silent;
  for (const Gap& gap : found->gaps) {
    if (gap.to == checking_through_) silent.insert(gap.sensor);
    const bool goes_on = gap.from == checked_through_ && silent_.contains(gap.sensor);
    if (!goes_on && named.insert(gap.sensor).second)
      news.sensors->push_back(found->dataset->find(gap.sensor)->name);
  }
  silent_ = std::move(silent);
  checked_through_ = checking_through_;
}

}  // namespace freezeframe
