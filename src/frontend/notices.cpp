#include "frontend/notices.h"

#include <algorithm>

#include "client/ask_ahead.h"
#include "client/doubt_tag.h"
#include "frontend/doubt_notice.h"
#include "frontend/gap_notice.h"
#include "frontend/late_notice.h"
#include "frontend/lost_notice.h"
#include "frontend/pairing_notice.h"
#include "frontend/sources.h"
#include "frontend/span_start.h"

namespace freezeframe {
namespace {

void add(std::vector<Notice>& notices, std::string_view kind, std::string text,
         const std::optional<std::vector<std::string>>& sensors = {}) {
  if (!text.empty())
    notices.push_back({kind, std::move(text), sensors.value_or(std::vector<std::string>())});
}

// Those that a picture and a span both have.
void add_common(std::vector<Notice>& notices, Reader& reader, std::span<const Instant> instants,
                const ReadOptions& options, std::span<const std::string> conditions,
                Caller caller) {
  add(notices, "lost",
      describe_left_out(
          spans_left_out(*reader.dataset(), instants.front(), instants.back(), options)));
  const ReadOptions sources = sources_of(reader, instants.back(), options, conditions);
  const DoubtNotice doubt = find_doubt_notice(reader, instants, sources);
  add(notices, "in_doubt", doubt.text(), doubt.sensors);
  const PairingNotice pairing = find_pairing_notice(reader, instants, options, conditions);
  add(notices, "pairing", pairing.text(), pairing.sensors);
  const LateNotice late = find_late_notice(reader, instants, sources);
  add(notices, "late", late.text(caller == Caller::command ? "--with-late" : "`with_late`"),
      late.sensors);
}

}  // namespace

std::vector<Notice> find_notices(Reader& reader, Instant from, Instant to,
                                 const ReadOptions& options,
                                 std::span<const std::string> conditions, Caller caller) {
  const auto find = [&](const ReadOptions& own) {
    std::vector<Notice> notices;
    const GapNotice gaps =
        find_gap_notice(reader, from, to, sources_of(reader, to, own, conditions));
    add(notices, "start", find_start_notice(reader, from, own));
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

std::vector<Notice> find_notices_beside_gaps(Reader& reader, Instant from, Instant to,
                                             const ReadOptions& options, Caller caller) {
  std::vector<Notice> notices;
  add_common(notices, reader, std::array{from, to}, options, {}, caller);
  return notices;
}

std::vector<Notice> find_late_log_notices(const Reader& reader, Instant from, Instant to,
                                          const ReadOptions& options) {
  std::vector<Notice> notices;
  add(notices, "lost", lost_entries_notice(reader, from));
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
