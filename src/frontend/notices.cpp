#include "frontend/notices.h"

#include <algorithm>
#include <functional>

#include "base/fail.h"
#include "base/host.h"
#include "client/ask_ahead.h"
#include "client/doubt_tag.h"
#include "client/span_parts.h"
#include "frontend/angle_notice.h"
#include "frontend/doubt_notice.h"
#include "frontend/gap_notice.h"
#include "frontend/late_notice.h"
#include "frontend/lost_notice.h"
#include "frontend/pairing_notice.h"
#include "frontend/rollup_notice.h"
#include "frontend/sources.h"
#include "frontend/span_start.h"

namespace freezeframe {
namespace {

void add(std::vector<Notice>& notices, std::string_view kind, std::string text,
         const std::optional<std::vector<std::string>>& sensors) {
  if (text.empty()) return;
  notices.push_back({kind, std::move(text), sensors.value_or(std::vector<std::string>())});
  if (sensors) notices.back().count = sensors->size();
}

void add_unnamed(std::vector<Notice>& notices, std::string_view kind, std::string text,
                 std::size_t count) {
  if (!text.empty()) notices.push_back({.kind = kind, .text = std::move(text), .count = count});
}

std::string_view late_option(Caller caller) {
  return caller == Caller::command ? "--with-late" : "`with_late`";
}

// Adds the sensors of `more` to the notice of that kind, which `text_of` then words anew.
template <class Found>
void add_to(std::vector<Notice>& notices, std::string_view kind, Found more, const auto& text_of) {
  if (more.sensors ? more.sensors->empty() : more.why_not.code == ErrorCode::expired) return;
  const auto known = std::ranges::find(notices, kind, &Notice::kind);
  if (known != notices.end()) {
    if (!known->count || !more.sensors) return;
    const std::set<std::string> named(known->sensors.begin(), known->sensors.end());
    std::erase_if(*more.sensors, [&](const std::string& name) { return named.contains(name); });
    more.sensors->insert(more.sensors->begin(), known->sensors.begin(), known->sensors.end());
    notices.erase(known);
  }
  add(notices, kind, text_of(more), more.sensors);
}

// Those that a picture and a span both have.
void add_common(std::vector<Notice>& notices, Reader& reader, std::span<const Instant> instants,
                const ReadOptions& options, std::span<const std::string> conditions,
                Caller caller) {
  const std::vector<LostSpan> lost =
      spans_left_out(*reader.dataset(), instants.front(), instants.back(), options);
  add_unnamed(notices, "lost", describe_left_out(lost), lost.size());
  if (!lost.empty()) notices.back().counts_spans = true;
  const ReadOptions sources = sources_of(reader, instants.back(), options, conditions);
  const DoubtNotice doubt = find_doubt_notice(reader, instants, sources);
  add(notices, "in_doubt", doubt.text(), doubt.sensors);
  const PairingNotice pairing = find_pairing_notice(reader, instants, options, conditions);
  add(notices, "pairing", pairing.text(), pairing.sensors);
  const LateNotice late = find_late_notice(reader, instants, sources);
  add(notices, "late", late.text(late_option(caller)), late.sensors);
}

}  // namespace

std::vector<Notice> find_notices(Reader& reader, Instant from, Instant to,
                                 const ReadOptions& options,
                                 std::span<const std::string> conditions, Caller caller) {
  const auto find = [&](const ReadOptions& own) {
    std::vector<Notice> notices;
    const GapNotice gaps =
        find_gap_notice(reader, from, to, sources_of(reader, to, own, conditions),
                        caller == Caller::server ? 200ms : 1000ms);
    if (const ErrorCode code = gaps.why_not.code;
        caller == Caller::server && (code == ErrorCode::unstable || code == ErrorCode::unavailable))
      return std::vector{Notice{.kind = "gaps", .text = gaps.text(), .stall = gaps.why_not}};
    const std::vector<SensorId> cut = find_sensors_cut_at_start(reader, from, own);
    add_unnamed(notices, "start", start_notice(reader, from, cut, own), cut.size());
    add(notices, "gaps", gaps.text(), gaps.sensors);
    add_common(notices, reader, std::array{from, to}, own, conditions, caller);
    return notices;
  };
  return find(reads::ask_ahead(reader, options, find));
}

std::vector<Notice> find_notices(Reader& reader, const Picture& picture, const ReadOptions& options,
                                 Caller caller) {
  std::vector<Notice> notices;
  const GapNotice gaps = find_gap_notice(reader, picture, options);
  add(notices, "gaps", gaps.text(), gaps.sensors);
  const LostNotice lost = find_lost_notice(reader, picture, options);
  add(notices, "lost", lost.text(), lost.sensors);
  add_common(notices, reader, {&picture.at, 1}, options, {}, caller);
  return notices;
}

std::vector<Notice> find_series_notices(Reader& reader, Instant from, Instant to,
                                        std::optional<Duration> step, const ReadOptions& options,
                                        Caller caller) {
  std::vector<Notice> notices = find_notices(reader, from, to, options, {}, caller);
  if (!notices.empty() && notices.front().stall) return notices;
  Result<ReadOptions> of_span = options_for_parts(reader, to, options);
  if (!of_span) return notices;  // The checks above have met the same error.
  of_span->allows_unmatched = true;
  if (from > beginning_of_time) {
    add_to(notices, "in_doubt", find_doubt_notice(reader, {&from, 1}, *of_span),
           std::mem_fn(&DoubtNotice::text));
    add_to(notices, "late", find_late_notice(reader, {&from, 1}, *of_span),
           [&](const LateNotice& late) { return late.text(late_option(caller)); });
  }
  const LostNotice lost = find_lost_notice(reader, from, to, step.value_or(1ns), *of_span);
  add(notices, "lost", lost.text(), lost.sensors);
  return notices;
}

std::vector<Notice> find_summary_notices(Reader& reader, Instant from, Instant to,
                                         const ReadOptions& options, Caller caller) {
  std::vector<Notice> notices;
  const std::vector<std::string> corrected = find_later_angles(reader, to, options);
  add(notices, "angles",
      sentence_naming(corrected, fmt::format("had a later `sensors --angle`, which {} applies",
                                             caller == Caller::command ? "--current-names"
                                                                       : "`current_names`")),
      corrected);
  const RollupNotice old = find_rollup_notice(reader, from, to, options);
  add(notices, "rollups", old.text(), old.sensors);
  return notices;
}

std::vector<Notice> find_notices_beside_gaps(Reader& reader, Instant from, Instant to,
                                             const ReadOptions& options, Caller caller) {
  std::vector<Notice> notices;
  add_common(notices, reader, std::array{from, to}, options, {}, caller);
  return notices;
}

std::vector<Notice> find_late_log_notices(const Reader& reader, Instant from, Instant to,
                                          const ReadOptions& options) {
  std::vector<Notice> notices;
  add(notices, "lost", lost_entries_notice(reader, from), std::nullopt);
  const DoubtNotice doubt = find_late_doubts(*reader.dataset(), from, to, options);
  add(notices, "in_doubt", doubt.text(), doubt.sensors);
  return notices;
}

// Rows only get newer, so one picture after each lost span has all that are out of date.
std::string DoubtsInSeries::news_of_losses(Instant at, const Records& picture) {
  const Instant lost_through = lost_through_by(*dataset_, at);
  if (std::exchange(named_lost_through_, lost_through) == lost_through) return {};
  std::vector<std::string> names;
  for (std::size_t row = 0; row < picture.size(); ++row) {
    const Sensor* sensor = dataset_->find(picture.sensor[row]);
    if (sensor != nullptr && picture.stamp[row] < lost_through) names.push_back(sensor->name);
  }
  return LostNotice{std::move(names)}.text();
}

std::string DoubtsInSeries::news_in(Instant at, const Records& picture,
                                    const std::shared_ptr<const Dataset>& latest) {
  if (std::exchange(dataset_, latest) != latest) {
    doubted_.clear();
    for (const Sensor& sensor : dataset_->sensors) {
      if (!doubted_spans(sensor.tags).empty()) doubted_.push_back(&sensor);
    }
  }
  std::vector<std::string> names;
  for (const Sensor* sensor : doubted_) {
    const auto row = std::ranges::lower_bound(picture.sensor, sensor->id);
    if (row == picture.sensor.end() || *row != sensor->id || named_.contains(sensor->id)) continue;
    const Instant stamp = picture.stamp[row - picture.sensor.begin()];
    if (!doubts_all_of(sensor->tags, {stamp, stamp})) continue;
    named_.insert(sensor->id);
    names.push_back(sensor->name);
  }
  const std::string doubts = DoubtNotice{std::move(names)}.text();
  const std::string losses = news_of_losses(at, picture);
  return doubts + (doubts.empty() || losses.empty() ? "" : "\n") + losses;
}

}  // namespace freezeframe
