// When the watchers of one dataset tell the directory how far they have got. Nothing past that
// expires, so they must tell it often enough, but each note costs a term in every group.
#pragma once

#include "base/host.h"
#include "wire/directory_messages.h"

namespace freezeframe::triggers {

class ProgressNotes {
 public:
  using Progress = NoteFirings::Progress;
  using Send = std::function<Result<>(std::vector<Progress>)>;

  enum class Urgency : std::uint8_t { by_retention, soon, now };

  // If a note is due, it has the latest progress of every trigger.
  Result<> take(const DatasetHead& dataset, const Trigger& trigger, const Progress& progress,
                Urgency urgency, Uptime now, const Send& send);

 private:
  struct Known {
    Progress latest;
    Instant sent = beginning_of_time;
  };

  std::map<std::uint32_t, Known> known_;
  Uptime earned_at_ = long_ago;  // When all the notes so far will have been earned.
};

}  // namespace freezeframe::triggers
