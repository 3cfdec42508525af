#include "frontend/event_notices.h"

#include <algorithm>

#include "frontend/doubt_notice.h"
#include "frontend/sources.h"

namespace freezeframe {

EventNotices::EventNotices(Reader& reader, Instant from, const std::vector<std::string>& conditions,
                           const ReadOptions& options)
    : reader_(reader),
      conditions_(conditions),
      options_(options),
      reached_(from),
      silences_(reader, options, from, conditions) {
  options_.allows_unmatched = true;
}

std::vector<std::string> EventNotices::news_through(Instant at) {
  const Instant from = std::exchange(reached_, std::max(reached_, at));
  std::vector<std::string> news{silences_.news_through(reached_).text()};
  if (from < reached_) news.push_back(news_of_doubts(from, reached_));
  std::erase(news, "");
  return news;
}

std::string EventNotices::news_of_doubts(Instant from, Instant to) {
  const std::vector<std::string> named = std::exchange(in_doubt_, {});
  // This asks no group, and is nearly always all.
  if (find_late_doubts(*reader_.dataset(), from, to, {}).sensors == in_doubt_) return {};
  DoubtNotice doubts = find_doubt_notice(reader_, std::array{from, to},
                                         sources_of(reader_, to, options_, conditions_));
  if (doubts.sensors) {
    in_doubt_ = *doubts.sensors;
    std::erase_if(*doubts.sensors,
                  [&](const std::string& name) { return std::ranges::count(named, name) > 0; });
  }
  return doubts.text();
}

}  // namespace freezeframe
