// What is said beside a stream of events, which has no end at which to say it.
#pragma once

#include "frontend/silences_in_series.h"

namespace freezeframe {

// `reader` must outlive it.
class EventNotices {
 public:
  EventNotices(Reader& reader, Instant from, const std::vector<std::string>& conditions,
               const ReadOptions& options);

  // Sentences for people, of the stream up to this instant. It names a sensor once for each gap,
  // and once for each run of values in doubt.
  std::vector<std::string> news_through(Instant at);

 private:
  std::string news_of_doubts(Instant from, Instant to);

  Reader& reader_;
  const std::vector<std::string> conditions_;
  ReadOptions options_;
  Instant reached_;
  SilencesInSeries silences_;
  std::vector<std::string> in_doubt_;  // In the last step.
};

}  // namespace freezeframe
