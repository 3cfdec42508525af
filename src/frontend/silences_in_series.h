// What is said beside a stream when a sensor with no rate has had no gateway. Nothing else shows
// that, since such a sensor is never `stale`.
#pragma once

#include <future>
#include <set>

#include "base/host.h"
#include "frontend/gap_notice.h"

namespace freezeframe {

// It asks a few times a second, in the background, so that a quick stream is not held up. It names
// a sensor once for each gap. `reader` must outlive it.
class SilencesInSeries {
 public:
  // `from` is where the stream starts, if that is before its first instant. `conditions` are
  // those of a stream of events.
  SilencesInSeries(Reader& reader, ReadOptions options, std::optional<Instant> from = {},
                   std::vector<std::string> conditions = {});

  // The stream has reached this instant. Its `text` is empty if there is no news.
  GapNotice news_through(Instant at);

  // All that is still to be said, for a stream that ends.
  GapNotice last_news();

 private:
  bool has_rateless_sensors();
  void start_check();
  void take_check(GapNotice& news);

  Reader& reader_;
  ReadOptions options_;
  std::vector<std::string> conditions_;
  std::shared_ptr<const Dataset> dataset_;
  bool has_rateless_ = false;  // In that catalogue.
  std::optional<Instant> checked_through_;
  Instant checking_through_;
  Instant reached_ = beginning_of_time;
  Uptime called_at_ = long_ago;
  Uptime started_at_ = long_ago;
  std::set<SensorId> silent_;  // At `checked_through_`.
  bool has_failed_ = false;
  std::future<Result<Gaps>> check_;
};

}  // namespace freezeframe
